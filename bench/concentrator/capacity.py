"""Gives two concentrators a whole site each, and reports what the first one takes in, saves and costs.

    /usr/bin/python3 bench/concentrator/capacity.py [--without-stores] [options of meridian init]
"""

from __future__ import annotations

import argparse
import os
import re
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2]))
from tests.cluster.harness import Cluster, Json, wait_for  # noqa: E402


def sample(node: Json) -> Counter[str]:
    with urllib.request.urlopen(node["metrics"]) as page:
        text = page.read().decode()
    series = re.findall(r'meridian_concentrator_\w+_total\{\w+="(\w+)"\} (\S+)', text)
    counts = Counter({label: int(float(value)) for label, value in series})
    times = Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split()[11:13]
    counts["cpu_ms"] = sum(map(int, times)) * 1000 // os.sysconf("SC_CLK_TCK")
    counts["ms"] = int(time.monotonic() * 1000)
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--without-stores", action="store_true", help="kill three stores first")
    options, init_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as scratch:
        cluster = Cluster(Path(scratch), "--concentrators", 2, *init_options)
        try:
            cluster.up()
            cluster.simulate()
            stations = len((cluster.folder / "stations.csv").read_text().splitlines()) - 1
            wait_for(lambda: int(cluster.node("concentrator-1")["detail"].get("stations", 0)) == stations,
                     "every station")
            node = cluster.node("concentrator-1")
            if options.without_stores:
                cluster.kill(*cluster.names("store")[:3])
            print("frames/s on time    late  resent   saved  cores  peak MB")
            before = sample(node)
            for _ in range(0, options.seconds, 2):
                time.sleep(2)
                after = sample(node)
                span, before = after - before, after
                rates = "".join(f"{1000 * span[label] // span['ms']:8}"
                                for label in ("on_time", "late", "resent", "saved"))
                peak_kb = Path(f"/proc/{node['pid']}/status").read_text().partition("VmHWM:")[2].split()[0]
                print(f"        {rates}{span['cpu_ms'] / span['ms']:7.2f}{int(peak_kb) // 1024:9}")
        finally:
            cluster.close()


if __name__ == "__main__":
    main()
