"""Makes every station a plain device, kills a concentrator, and counts the frames that the archive lacks.

    /usr/bin/python3 bench/concentrator/plain_failover.py [options of meridian init]
"""

from __future__ import annotations

import csv
import os
import sys
import tempfile
import time
from datetime import datetime, timezone
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2]))
from tests.cluster.harness import Cluster, wait_for  # noqa: E402

SECONDS = 4
RATE = 60


def make_plain(table: Path) -> int:
    rows = list(csv.DictReader(table.read_text().splitlines()))
    with table.open("w") as file:
        writer = csv.DictWriter(file, list(rows[0]))
        writer.writeheader()
        for row in rows:
            high, low = divmod(int(row["station"]), 256)
            writer.writerow({**row, "address": f"tcp://127.{1 + os.getpid() % 250}.{high}.{low}:4712"})
    return len(rows)


def paths_heard(cluster: Cluster) -> int:
    return sum(int(node["detail"].get("stations", 0))
               for node in cluster.status()["nodes"] if node["role"] == "concentrator")


def main() -> None:
    with tempfile.TemporaryDirectory() as scratch:
        cluster = Cluster(Path(scratch), "--signed-share", 0, "--rate", RATE, *sys.argv[1:])
        try:
            stations = make_plain(cluster.folder / "stations.csv")
            cluster.simulate()
            cluster.up()
            wait_for(lambda: paths_heard(cluster) == 2 * stations, "both paths of every station")
            start = int(time.time()) + 2
            time.sleep(start + 1 - time.time())
            cluster.kill("concentrator-1")
            time.sleep(SECONDS + 1)
            span = [datetime.fromtimestamp(second, timezone.utc).isoformat()
                    for second in (start, start + SECONDS)]
            frames = cluster.run("export", "--format", "frames", "--from", span[0], "--to", span[1]).stdout
            keys = [(row["station"], row["time"]) for row in csv.DictReader(frames.splitlines())]
            made = stations * SECONDS * RATE
            print(f"{stations} devices made {made} frames around the death: "
                  f"{made - len(set(keys))} missing, {len(keys) - len(set(keys))} doubled")
            sys.exit(0 if made == len(keys) == len(set(keys)) else 1)
        finally:
            cluster.close()


if __name__ == "__main__":
    main()
