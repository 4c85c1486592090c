#!/usr/bin/python3
"""Merges a run on many machines: *.csv from audience_bench and grade_bench, and *.json from meter.py."""

import argparse
import csv
import json
import math
import sys
from collections import Counter, defaultdict
from pathlib import Path
from statistics import mean
from typing import Any

Row = dict[str, str]

COMMON_SHARE = 0.8  # Of an estimate's missing frames, for one machine to be named as their source or path.


def quantiles(ages_ms: list[float]) -> str:
    """By nearest rank, as age_bench has them."""
    ages_ms = sorted(ages_ms) or [math.nan]
    shares = {"median": 0.5, "p99": 0.99, "p99.9": 0.999, "worst": 1}
    return ", ".join(f"{name} {ages_ms[math.ceil(share * len(ages_ms)) - 1]:.1f}"
                     for name, share in shares.items())


def print_load(files: list[Path]) -> None:
    groups: dict[str, list[dict[str, Any]]] = defaultdict(list)
    machines = [json.loads(file.read_text()) for file in files]
    for machine in machines:
        groups["+".join(sorted(set(machine["roles"]))) or "idle"].append(machine)
    for processor, count in Counter(machine["processor"] for machine in machines).most_common():
        print(f"{count} machines: {processor}")
    print("role               machines cores  busy stolen  ours  busy %: mean most  most MB"
          "  Mbit/s each: in   out")
    for role, group in sorted(groups.items()):
        cores, busy, stolen, into, out = (sum(machine[key] for machine in group)
                                          for key in ("cores", "busy", "stolen", "in_mbit_s", "out_mbit_s"))
        ours = sum(sum(machine["threads"].values()) for machine in group)
        loads = [100 * machine["busy"] / machine["cores"] for machine in group]
        print(f"{role:20}{len(group):7}{cores:6}{busy:6.1f}{stolen:7.1f}{ours:6.1f}{mean(loads):14.0f}"
              f"{max(loads):5.0f}{max(machine['largest_mb'] for machine in group):9.0f}"
              f"{into / len(group):17.0f}{out / len(group):6.0f}")
    threads: dict[str, list[float]] = defaultdict(list)
    for machine in machines:
        for name, used in machine["threads"].items():
            threads[name].append(used)
    print("Cores by thread on one machine, mean (most):", ", ".join(
        f"{name} {mean(used):.2f} ({max(used):.2f})"
        for name, used in sorted(threads.items()) if max(used) > 0.05))


def whose(grade: Row) -> str:
    for column, words in ("record", "the stations of"), ("machine", "concentrators on"):
        if int(grade[f"{column}_stations"]) >= COMMON_SHARE * int(grade["stations_lacked"]) > 0:
            return f"{words} {grade[column]}"
    return "no one machine" if int(grade["stations_lacked"]) else "none"


def print_grades(basis: str, grades: list[Row], ages_ms: dict[str, float], slots: int) -> None:
    """`ages_ms` has the timestamps that reached every subscriber, of `slots` in all."""
    grades = [grade for grade in grades if grade["slot"] in ages_ms and grade["basis"] == basis]
    if not grades:
        return
    unusable = [grade for grade in grades if grade["fails"]]
    due, tardy = (sum(int(grade[column]) for grade in grades) for column in ("frames_due", "frames_tardy"))
    print(f"As {basis}: {len(unusable)} unusable, {len(ages_ms) - len(grades)} ungraded; "
          f"{100 * tardy / max(due, 1):.2f}% of the frames due by t + W were late or misdirected")
    for title, counts in (("for", Counter(grade["fails"] for grade in unusable)),
                          ("frames missing from", Counter(map(whose, unusable)))):
        if counts:
            print(f"  {title}:", ", ".join(f"{name} {count}" for name, count in counts.most_common()))
    needed_ms = {grade["slot"]: float(grade["transit_needed_ms"]) for grade in grades}
    for transit_ms in sorted({0, *needed_ms.values()} - {math.inf}, reverse=True):
        usable = [ages_ms[slot] for slot, needed in needed_ms.items() if needed <= transit_ms]
        proviso = f", if a frame takes {transit_ms:g} ms more" if transit_ms else ""
        print(f"usable state age as {basis}{proviso} ({len(ages_ms) - len(usable)} unusable): "
              f"{quantiles(usable + [math.inf] * (slots - len(usable)))} ms")


def total(rows: tuple[Row, ...], column: str) -> int:
    return sum(int(row.get(column) or 0) for row in rows)


def print_unshown(rows: list[Row]) -> bool:
    """False if so many buses were left aside that the run doesn't count."""
    graded = [row for row in rows if row.get("unshown_share")]
    if not graded:
        return True
    share = sum(float(row["unshown_share"]) for row in graded) / len(graded)
    limit = float(graded[0]["unshown_share_max"])
    print(f"No honest reading showed {share:.2%} of the buses to be connected",
          f"({'VOID: over' if share > limit else 'the limit is'} {limit:.0%})")
    return share <= limit


def print_ages(files: list[Path]) -> bool:
    """False if a promise was broken."""
    tables = [list(csv.DictReader(file.read_text().splitlines())) for file in files]
    parts = [table for table in tables if not table or "fails" not in table[0]]
    grades = [row for table in tables for row in table if "fails" in row]
    first, last, last_of_one_cell, usable = [], [], [], []
    delivered_ms: dict[str, float] = {}
    ungraded = 0
    breaches: Counter[str] = Counter()
    rows: tuple[Row, ...]
    for rows in zip(*parts, strict=True):
        if len({row["slot"] for row in rows}) > 1:
            sys.exit("the parts were not given the same --from")
        served = [row for row in rows if row["estimates"] != "0"]
        digests = {entry for row in served for entry in row["digest"].split()}
        cells = {entry.rpartition(":")[0] for entry in digests}
        breaches["timestamps whose digest differs"] += len(digests) > len(cells) or "differs" in digests
        breaches["timestamps without exactly one record for each subscriber"] += any(
            int(row["estimates"]) + int(row["skips"]) != int(row["expected"]) for row in rows)
        for column in ("outside_bound", "beyond_six_sigmas", "unlike_their_findings"):
            breaches[f"bus values {column.replace('_', ' ')}"] += total(rows, column)
        breaches["wrong flows through moving taps"] += total(rows, "wrong_flows")
        delivered = all(row["estimates"] == row["expected"] for row in rows)
        if delivered:
            first.append(min(float(row["first_ms"]) for row in served))
            last.append(max(float(row["last_ms"]) for row in served))
            delivered_ms[rows[0]["slot"]] = last[-1]
            ungraded += not any(row["usable"] for row in rows)
            last_of_one_cell.append(max(float(row.get("last_of_one_cell_ms", 0)) for row in served))
        usable.append(last[-1] if delivered and any(row["usable"] == "1" for row in rows) else math.inf)
    if not usable:
        sys.exit("no subscriber's file has a timestamp")
    skipped = len(usable) - len(last)
    print(f"Delivered, usable or not, to the first subscriber: {quantiles(first)} ms")
    print(f"Delivered, usable or not, to the last subscriber:  {quantiles(last)} ms")
    if any(last_of_one_cell):
        print(f"Delivered, usable or not, to the last who takes one cell: {quantiles(last_of_one_cell)} ms")
    subscribers = sum(max(int(row["expected"]) for row in part) for part in parts)
    print(f"{len(parts)} parts, {subscribers} subscribers; "
          f"timestamps: {len(usable)}, skipped {skipped}, "
          f"unusable by schedule {usable.count(math.inf) - skipped}, {ungraded} of them ungraded")
    counts = print_unshown(grades or [row for part in parts for row in part])
    broken = "; ".join(f"{count} {what}" for what, count in breaches.items() if count)
    print("promises:", f"BROKEN: {broken}" if broken else "kept")
    print(f"usable state age by schedule: {quantiles(usable)} ms")
    for basis in "sent", "arrived":
        print_grades(basis, grades, delivered_ms, len(usable))
    return counts and not broken


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path)
    files = parser.parse_args().files
    print_load([file for file in files if file.suffix == ".json"])
    sys.exit(0 if print_ages([file for file in files if file.suffix == ".csv"]) else 1)


if __name__ == "__main__":
    main()
