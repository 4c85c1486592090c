"""Measures one STTP stream of all a trial site's stations, with one subscriber that asks for TSSC.

    /usr/bin/python3 bench/delivery/sttp.py [--rows N] [options of meridian init]
"""

from __future__ import annotations

import argparse
import os
import re
import socket
import struct
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2]))
from tests.cluster.harness import Cluster, wait_for  # noqa: E402

ROW_S = 5
VERSION_2_WITH_TSSC = 0x2000_0242
DATA, INDEX = 0x82, 0x83


def processor_ms(folder: Path) -> int:
    times = (folder / "stat").read_text().rpartition(")")[2].split()[11:13]
    return sum(map(int, times)) * 1000 // os.sysconf("SC_CLK_TCK")


def sample(concentrators: list[int], stream: int | None) -> Counter[str]:
    used = Counter({"ms": int(time.monotonic() * 1000)})
    used["concentrators"] = sum(processor_ms(Path(f"/proc/{pid}")) for pid in concentrators)
    if stream:
        used["stream"] = processor_ms(Path(f"/proc/{stream}"))
        used["sending"] = sum(processor_ms(thread) for thread in Path(f"/proc/{stream}/task").iterdir()
                              if (thread / "comm").read_text() == "subscriber\n")
    return used


def measure(cluster: Cluster, rows: int) -> None:
    cluster.up()
    cluster.simulate()
    cluster.wait_ready()
    concentrators = [node["pid"] for node in cluster.status()["nodes"] if node["role"] == "concentrator"]
    time.sleep(ROW_S)
    before = sample(concentrators, None)
    time.sleep(ROW_S)
    span = sample(concentrators, None) - before
    print(f"Without the stream, the concentrators use {span['concentrators'] / span['ms']:.2f} cores.")

    notice = cluster.logs / "notice.txt"
    stream = cluster.spawn("forward", "--protocol", "sttp", "--stations", "all", "--port", 0,
                           "--wait-ms", 100, output=notice)
    port = int(wait_for(lambda: re.search(r":(\d+)\n", notice.read_text()), "the port")[1])
    settings = b"filterExpression={FILTER ActiveMeasurements WHERE True}"
    with socket.create_connection(("127.0.0.1", port), 30) as link, link.makefile("rb") as answers:
        link.sendall(struct.pack(">IBI", 5, 6, VERSION_2_WITH_TSSC)
                     + struct.pack(">IBBI", 6 + len(settings), 2, 2, len(settings)) + settings)
        print("signals  values/s  bytes a value  cores: stream  of that, sending  concentrators")
        signals = 0
        for _ in range(rows):
            before, values, size = sample(concentrators, stream.pid), 0, 0
            while time.monotonic() < before["ms"] / 1000 + ROW_S:
                _, response, _, length = struct.unpack(">IBBI", answers.read(10))
                payload = answers.read(length)
                if response == INDEX:
                    signals = struct.unpack_from(">I", payload, 21)[0]
                elif response == DATA:
                    values, size = values + struct.unpack_from(">I", payload, 1)[0], size + 10 + length
            span = sample(concentrators, stream.pid) - before
            print(f"{signals:7}{1000 * values // span['ms']:10}{size / max(values, 1):15.2f}"
                  f"{span['stream'] / span['ms']:15.3f}{span['sending'] / span['ms']:18.3f}"
                  f"{span['concentrators'] / span['ms']:15.2f}", flush=True)
    print(*next(cluster.logs.glob("*-forward.log")).read_text().splitlines()[-4:], sep="\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=4)
    options, init_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as scratch:
        cluster = Cluster(Path(scratch), *init_options)
        try:
            measure(cluster, options.rows)
        finally:
            cluster.close()


if __name__ == "__main__":
    main()
