#!/usr/bin/python3
"""Runs as much of a large trial site as one machine holds, and prints what each role took.

idle     every node, with no stations
cold     every node and station, started together; give a lower --rate
cells    the first group's cells, whole, with the concentrators and stores of their halos
ingest   the first two groups' stations, concentrators and stores, with no estimators
"""

import argparse
import csv
import os
import re
import shutil
import signal
import subprocess
import time
import tomllib
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path

ESTIMATE = re.compile(r"(\S+) v1  (\d+) anchored, (\d+) checked, (\d+) unchecked, (\d+) contested, "
                      r"(\d+) unobservable; (\d+) named; (\d+) ms old$")
Totals = Counter[tuple[str, str]]
Processes = dict[str, subprocess.Popen[bytes]]


def read_table(file: Path) -> list[dict[str, str]]:
    with file.open() as table:
        return list(csv.DictReader(table))


def choose_nodes(site: Path, kind: str) -> tuple[list[str], list[int]]:
    """The nodes to run, and the cells whose stations they serve."""
    config = tomllib.loads((site / "meridian.toml").read_text())
    groups = config["group"][:{"cells": 1, "ingest": 2}.get(kind)]
    cells = [cell for group in groups for cell in group["cells"]]
    if kind in ("idle", "cold"):
        return [node["name"] for node in config["node"]], cells
    stations = {row["station"] for row in read_table(site / "station_cells.csv") if int(row["cell"]) in cells}
    names = {name for row in read_table(site / "stations.csv") if row["station"] in stations
             for name in row["concentrators"].split()[:2]}
    names |= {store for row in read_table(site / "station_shards.csv") if row["station"] in stations
              for store in config["shard"][int(row["shard"])]["stores"]}
    if kind == "cells":
        names |= {node["name"] for node in config["node"]
                  if node.get("cell") in cells or node.get("group") == 1}
    return sorted(names), cells


def role_of(name: str) -> str:
    return name.split("-")[0]


def sample(processes: Processes) -> Totals:
    """Running totals of processor nanoseconds by role and thread, and of this network's packets."""
    totals: Totals = Counter()
    for name, process in processes.items():
        for task in Path(f"/proc/{process.pid}/task").iterdir():
            try:
                thread = "main" if task.name == str(process.pid) else (task / "comm").read_text().strip()
                totals[role_of(name), thread] += int((task / "schedstat").read_text().split()[0])
            except OSError:  # The thread has ended.
                continue
    totals["", "packets"] = int(re.findall(r"lo:\s*\d+\s+(\d+)", Path("/proc/net/dev").read_text())[0])
    return totals


def count_lost_links(logs: Path, names: list[str]) -> Counter[str]:
    lost: Counter[str] = Counter()
    for name in names:
        lost[role_of(name)] += len(re.findall(r"\] lost \w+-\d+", (logs / name).read_text()))
    return lost


def report_roles(processes: Processes, spent: Totals, span: float, lost: Counter[str]) -> None:
    print("role          count  cores  MB each  most sockets  lost links  busiest threads")
    pids = defaultdict(list)
    for name, process in processes.items():
        pids[role_of(name)].append(Path(f"/proc/{process.pid}"))
    for role, folders in pids.items():
        cores = Counter({thread: ns / 1e9 / span for (owner, thread), ns in spent.items() if owner == role})
        pages = sum(int((folder / "statm").read_text().split()[1]) for folder in folders) / len(folders)
        sockets = max(sum(file.is_socket() for file in (folder / "fd").iterdir()) for folder in folders)
        megabytes = pages * os.sysconf("SC_PAGE_SIZE") / 1e6
        busiest = ", ".join(f"{thread} {share:.2f}" for thread, share in cores.most_common(4))
        print(f"{role:<13}{len(folders):>6}{cores.total():>7.2f}{megabytes:>9.0f}{sockets:>14}"
              f"{lost[role]:>12}  {busiest}")
    nodes = sum(ns for (role, _), ns in spent.items() if role not in ("", "stations", "watch"))
    print(f"All nodes: {nodes / 1e9 / span:.2f} cores. Packets: {spent['', 'packets'] / span:.0f} a second.")


def report_estimates(log: Path, started: float, measured_from: float, until: float, rate: int) -> None:
    """A *full* estimate has every cell, names few readings, and doubts or lacks under 0.5% of its buses."""
    ages = {}
    for found in filter(None, map(ESTIMATE.match, log.read_text().splitlines())):
        *counts, named, age = map(int, found.groups()[1:])
        if max(counts[3:]) <= 0.005 * sum(counts) and named <= 0.02 * sum(counts):
            ages[round(datetime.fromisoformat(found[1]).timestamp() * rate)] = age
    first = next((slot for slot in ages if all(slot + step in ages for step in range(rate))), None)
    print("No whole second had full estimates." if first is None else
          f"The first whole second of full estimates began {first / rate - started:.1f} s after the start.")
    slots = range(int(measured_from * rate), int((until - 1) * rate))
    if full := sorted(ages[slot] for slot in slots if slot in ages):
        print(f"{len(full)} of {len(slots)} timestamps were full. Their age in ms: "
              f"median {full[len(full) // 2]}, p99 {full[len(full) * 99 // 100]}, worst {full[-1]}.")


def run(options: argparse.Namespace, processes: Processes) -> None:
    site, logs = options.site, options.site / "logs"
    names, cells = choose_nodes(site, options.slice)
    for folder in (site / "data", logs):
        shutil.rmtree(folder, ignore_errors=True)
    logs.mkdir()

    def start(name: str, command: str, *words: str) -> None:
        with (logs / name).open("w") as log:
            processes[name] = subprocess.Popen([options.program, command, site, *words],
                                               stdout=log, stderr=log)

    started = time.time()
    for name in names:
        start(name, "node", name)
    only = ("--cells", ",".join(map(str, cells)))
    if options.slice != "idle":
        start("stations", "simulate", *only, *options.simulate.split())
    if options.slice in ("cold", "cells"):
        start("watch", "watch", *only)
    time.sleep(options.warm)
    lost_early = count_lost_links(logs, names)
    began, before = time.time(), sample(processes)
    time.sleep(options.seconds)
    ended, spent = time.time(), sample(processes) - before

    if failed := [name for name, process in processes.items() if process.poll() is not None]:
        raise SystemExit(f"{', '.join(failed)} ended early: see {logs}")
    report_roles(processes, spent, ended - began, count_lost_links(logs, names) - lost_early)
    early: Counter[str] = Counter()
    for (role, _), ns in before.items():
        early[role] += ns
    print(f"In the first {began - started:.0f} s: {lost_early.total()} links lost. Core-seconds: "
          + ", ".join(f"{role} {ns / 1e9:.0f}" for role, ns in early.items() if role))
    if "watch" in processes:
        rate = tomllib.loads((site / "meridian.toml").read_text())["settings"]["rate"]
        report_estimates(logs / "watch", started, began, ended, rate)
    if "stations" in processes:
        print(*re.findall(r"\d+ of \d+ stations heard.*", (logs / "stations").read_text())[-2:], sep="\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `meridian init`.",
                                     formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False)
    parser.add_argument("program")
    parser.add_argument("site", type=Path, help="a new folder, or one that this made before")
    parser.add_argument("slice", choices=("idle", "cold", "cells", "ingest"))
    parser.add_argument("--buses", default="82000")
    parser.add_argument("--warm", type=float, default=60, help="seconds before it measures")
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--simulate", default="", help="for the stations: --simulate=--share-packets")
    options, for_init = parser.parse_known_args()
    marker = options.site / "slices"  # Each run deletes the site's data, so it must be no one else's.
    if not marker.exists():
        subprocess.run([options.program, "init", options.site, "--buses", options.buses,
                        "--set", "wait_ms=20", *for_init], check=True)
        marker.touch()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    processes: Processes = {}
    try:
        run(options, processes)
    finally:
        for process in processes.values():
            process.kill()
        for process in processes.values():
            process.wait()
        shutil.rmtree(options.site / "data", ignore_errors=True)


if __name__ == "__main__":
    main()
