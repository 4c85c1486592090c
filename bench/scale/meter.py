#!/usr/bin/python3
"""Prints, as JSON, what this machine is and what it and its Meridian processes used over a span of time."""

import argparse
import json
import os
import re
import time
from collections import Counter
from datetime import datetime
from pathlib import Path

TICKS = os.sysconf("SC_CLK_TCK")


def find_processes() -> dict[Path, str]:
    """The folder in /proc of each node, simulator and audience, with its role."""
    roles = {}
    for folder in Path("/proc").glob("[0-9]*"):
        try:
            words = (folder / "cmdline").read_text().split("\0")
        except OSError:
            continue
        if words[0].endswith("audience_bench"):
            roles[folder] = "subscribers"
        elif words[0].endswith("feed_bench"):
            roles[folder] = "stand-ins"
        elif words[0].endswith("meridian") and words[1] in ("node", "simulate"):
            roles[folder] = words[3].split("-")[0] if words[1] == "node" else "stations"
    return roles


def sample(processes: dict[Path, str], interface: str) -> Counter[str]:
    """Running totals: processor ticks of the machine and of each kind of thread, and bytes."""
    user, nice, system, _, _, irq, softirq, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    totals = Counter(busy=user + nice + system + irq + softirq, stolen=stolen)
    for way in ("rx", "tx"):
        totals[way] = int(Path(f"/sys/class/net/{interface}/statistics/{way}_bytes").read_text())
    for folder, role in processes.items():
        for task in folder.glob("task/*"):
            try:
                name, _, rest = (task / "stat").read_text().partition("(")[2].rpartition(")")
            except OSError:
                continue
            thread = "main" if task.name == folder.name else name
            totals[f"{role}/{thread}"] += sum(map(int, rest.split()[11:13]))
    return totals


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--from", dest="start", type=datetime.fromisoformat, required=True)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--interface", default="eth0")
    options = parser.parse_args()

    time.sleep(max(options.start.timestamp() - time.time(), 0))
    processes = find_processes()
    before, began = sample(processes, options.interface), time.monotonic()
    time.sleep(options.seconds)
    change, span = sample(processes, options.interface) - before, time.monotonic() - began
    pages = [int((folder / "statm").read_text().split()[1]) for folder in processes if folder.exists()]
    print(json.dumps({
        "processor": re.findall(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())[0],
        "cores": os.cpu_count(),
        "roles": sorted(processes.values()),
        "busy": change["busy"] / TICKS / span,
        "stolen": change["stolen"] / TICKS / span,
        "threads": {name: ticks / TICKS / span for name, ticks in change.items() if "/" in name},
        "largest_mb": max(pages, default=0) * os.sysconf("SC_PAGE_SIZE") / 1e6,
        "in_mbit_s": change["rx"] * 8e-6 / span,
        "out_mbit_s": change["tx"] * 8e-6 / span}))


if __name__ == "__main__":
    main()
