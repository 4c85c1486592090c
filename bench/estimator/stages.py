#!/usr/bin/python3
"""Where the estimators of a running trial site spend their time: stage by stage, and thread by thread."""

import argparse
import json
import os
import re
import subprocess
import time
import urllib.request
from collections import Counter
from pathlib import Path
from typing import Any

STAGES = ["frames", "proofs", "solve", "agreement", "timestamp_to_decision"]
HISTOGRAM = "meridian_estimator_stage_seconds"


def sample(nodes: list[dict[str, Any]]) -> Counter[str]:
    """Every series, and each thread name's CPU seconds: summed over the nodes, in millionths."""
    totals: Counter[str] = Counter()
    for node in nodes:
        with urllib.request.urlopen(node["metrics"], timeout=5) as response:
            for line in response.read().decode().splitlines():
                if line.startswith(("meridian_estimator", "meridian_agreement")):
                    series, value = line.rsplit(" ", 1)
                    totals[series] += round(float(value) * 1e6)
        for task in Path(f"/proc/{node['pid']}/task").iterdir():
            name = "node" if task.name == str(node["pid"]) else (task / "comm").read_text().strip()
            ticks = sum(map(int, (task / "stat").read_text().rsplit(")", 1)[1].split()[11:13]))
            totals[f"thread {name}"] += ticks * 1_000_000 // os.sysconf("SC_CLK_TCK")
    return totals


def bound_ms(change: Counter[str], stage: str, share: float) -> float:
    """The lowest bucket bound that at least this share of the observations stayed within."""
    pattern = re.compile(HISTOGRAM + '_bucket{stage="' + stage + '",le="(.*)"}')
    count = change[f'{HISTOGRAM}_count{{stage="{stage}"}}']
    buckets = ((pattern.fullmatch(series), within) for series, within in change.items())
    return 1e3 * min(float(match[1]) for match, within in buckets if match and within >= share * count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("site")
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--meridian", default=Path(__file__).parents[2] / "build" / "meridian")
    args = parser.parse_args()

    status = subprocess.run([args.meridian, "status", args.site, "--json"], capture_output=True, check=True)
    everyone = json.loads(status.stdout)["nodes"]
    nodes = [node for node in everyone if node["role"] == "estimator" and node["up"]]
    if not nodes:
        parser.exit(1, f"{args.site}: no estimator is up\n")
    before, began = sample(nodes), time.monotonic()
    time.sleep(args.seconds)
    change, millionths = sample(nodes) - before, (time.monotonic() - began) * 1e6

    for stage in STAGES:
        if count := change[f'{HISTOGRAM}_count{{stage="{stage}"}}']:
            mean_ms = 1e3 * change[f'{HISTOGRAM}_sum{{stage="{stage}"}}'] / count
            print(f"{stage:22} mean {mean_ms:6.2f} ms, median within {bound_ms(change, stage, 0.5):g}, "
                  f"p99 within {bound_ms(change, stage, 0.99):g}")
    for series in sorted(change):
        if not series.startswith(HISTOGRAM):
            unit = "cores" if series.startswith("thread") else "a second"
            print(f"{series:62} {change[series] / millionths:10.2f} {unit}")
    pages = [int(Path(f"/proc/{node['pid']}/statm").read_text().split()[1]) for node in nodes]
    print(f"largest replica: {max(pages) * os.sysconf('SC_PAGE_SIZE') / 1e6:.0f} MB")


if __name__ == "__main__":
    main()
