#!/usr/bin/python3
"""Merges the results of a run on many machines, as kit.py leaves them."""

import argparse
import csv
import json
import lzma
import math
import sys
from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import accumulate
from pathlib import Path
from typing import Any

Row = dict[str, str]

SHARES = {"median": 0.5, "p99": 0.99, "p99.9": 0.999, "worst": 1}
TARDY_SHARE_MAX = 0.05  # An estimate owes nothing to a late frame, so stations that lag make its job easier.
COMMON_SHARE = 0.8  # Of an estimate's missing frames, for one machine to be named as their source or path.


def quantiles(ages_ms: list[float]) -> str:
    """By nearest rank, as age_bench has them."""
    ages_ms = sorted(ages_ms) or [math.nan]
    return ", ".join(f"{name} {ages_ms[math.ceil(share * len(ages_ms)) - 1]:.1f}"
                     for name, share in SHARES.items())


def counted_quantiles(parts: list[list[tuple[int, int]]]) -> str:
    """Each part says how often it saw each value."""
    counts: Counter[int] = Counter()
    for part in parts:
        counts.update(dict(part))
    values = sorted(counts)
    ranks = list(accumulate(counts[value] for value in values))
    return ", ".join(f"{name} {values[bisect_left(ranks, share * ranks[-1])]}"
                     for name, share in SHARES.items())


def print_cores(machines: list[dict[str, Any]]) -> None:
    roles: dict[str, float] = defaultdict(float)
    threads: dict[str, float] = defaultdict(float)
    for machine in machines:
        for key, used in machine["threads"].items():
            process, thread, _ = key.split("/")
            role = process.split("-")[0]
            roles[role] += used
            threads[f"{role}/{thread}"] = max(threads[f"{role}/{thread}"], used)
    nodes = sum(roles.get(role, 0) for role in ("concentrator", "estimator", "store", "gateway"))
    print(f"Cores of all nodes: {nodes:.1f};",
          ", ".join(f"{role} {used:.1f}" for role, used in sorted(roles.items())))
    print("Busiest threads:",
          ", ".join(f"{name} {used:.2f}" for name, used in sorted(threads.items()) if used > 0.1))


def print_feeds(machines: list[dict[str, Any]]) -> None:
    """A machine that was killed has no counts."""
    causes: dict[str, float] = defaultdict(float)
    for machine in machines:
        for name, rate in machine.get("counted_s", {}).items():
            if name.startswith("estimator_feed_bytes_total"):
                causes[name.split('"')[1]] += rate * 8e-6
    if causes:
        print("Frames into the estimators, Mbit/s:",
              ", ".join(f"{cause} {mbit_s:.0f}" for cause, mbit_s in causes.items()))


def print_load(machines: list[dict[str, Any]]) -> bool:
    """False if a machine's results are missing, or one of its programs failed."""
    groups: dict[str, list[dict[str, Any]]] = defaultdict(list)
    for machine in machines:
        groups["+".join(sorted(set(machine["roles"]))) or "idle"].append(machine)
    for processor, count in Counter(machine["processor"] for machine in machines).most_common():
        print(f"{count} machines: {processor}")
    print("role         machines cores   busy stolen  most: busy %    MB  packets/s  Mbit/s in   out"
          "  past limits")
    for role, group in sorted(groups.items()):
        cores, busy, stolen = (sum(machine[key] for machine in group) for key in ("cores", "busy", "stolen"))
        mb, packets, into, out = (max(machine[key] for machine in group)
                                  for key in ("largest_mb", "packets_s", "in_mbit_s", "out_mbit_s"))
        past = sum(one["packets_s"] > one["limits"]["packets_s"]
                   or max(one["in_mbit_s"], one["out_mbit_s"]) > one["limits"]["mbit_s"] for one in group)
        print(f"{role:14}{len(group):7}{cores:6}{busy:7.1f}{stolen:7.1f}"
              f"{max(100 * one['busy'] / one['cores'] for one in group):14.0f}{mb:6.0f}{packets:11.0f}"
              f"{into:11.0f}{out:6.0f}{past:13}")
    print_cores(machines)
    print_feeds(machines)
    errors_ms = [error for machine in machines for error in machine["clock_errors_ms"]]
    print(f"Clocks' errors ({errors_ms.count(None)} readings failed):",
          quantiles([abs(error) for error in errors_ms if error is not None]), "ms")
    if any(transits := [machine["transits_ms"] for machine in machines]):
        print("Probes from stations to concentrators took up to:", counted_quantiles(transits), "ms")
    failed = [f"{name} on {machine['machine']}" for machine in machines for name in machine["failed"]]
    if missing := machines[0]["of_machines"] - len({machine["machine"] for machine in machines}):
        failed.append(f"{missing} machines gave no results")
    if failed:
        print("FAILED:", ", ".join(failed))
    return not failed


def print_saved(parts: list[dict[str, Any]], expected: int) -> bool:
    acknowledged, lost, doubled, unanswered = (sum(part[key] for part in parts)
                                               for key in ("acknowledged", "lost", "doubled", "unanswered"))
    if answered := sum(count for part in parts for _, count in part["delays_ms"]):
        print("Acknowledged after:", counted_quantiles([part["delays_ms"] for part in parts]),
              f"ms; {unanswered / (unanswered + answered):.3%} of the live copies never, on their path")
    sound = len(parts) == expected and acknowledged > 0 and lost + doubled == 0
    print(f"Archive{'' if sound else ' FAILED'}: of {acknowledged} acknowledged frames, {lost} are lost and "
          f"{doubled} doubled; {len(parts)} of {expected} stations' machines checked")
    return bool(sound)


def print_start(parts: list[list[Row]]) -> None:
    slots = list(zip(*parts, strict=True))
    delivered = [all(row["estimates"] == row["expected"] for row in rows) for rows in slots]
    usable = [whole and any(row["usable"] == "1" for row in rows) for whole, rows in zip(delivered, slots)]
    for what, flags in ("an estimate", delivered), ("a usable one", usable):
        after = f"{float(slots[flags.index(True)][0]['at_s']):.1f} s" if any(flags) else "over the warm-up"
        print(f"From the cold start until every subscriber has {what}: {after}")


def whose(grade: Row) -> str:
    for column, words in ("record", "the stations of"), ("machine", "concentrators on"):
        if int(grade[f"{column}_stations"]) >= COMMON_SHARE * int(grade["stations_lacked"]) > 0:
            return f"{words} {grade[column]}"
    return "no one machine" if int(grade["stations_lacked"]) else "none"


def print_grades(basis: str, grades: list[Row], ages_ms: dict[str, float], slots: int) -> bool:
    """`ages_ms` has the timestamps that reached every subscriber, of `slots`. False if the run is void."""
    grades = [grade for grade in grades if grade["slot"] in ages_ms and grade["basis"] == basis]
    if not grades:
        return True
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
    if lagged := basis == "sent" and tardy > TARDY_SHARE_MAX * due:
        print("VOID: the stations sent too many frames late")
    return not lagged


def print_one_cell(ages_ms: dict[str, float], grades: list[Row], slots: int) -> None:
    """The grades are of the whole grid's estimate, so a timestamp that any cell skipped has none."""
    print(f"Delivered, usable or not, to the last who takes one cell ({slots - len(ages_ms)} skipped):",
          quantiles(list(ages_ms.values())), "ms")
    if grades:
        usable = [ages_ms.get(grade["slot"], math.inf) for grade in grades if not grade["fails"]]
        print("usable state age as sent, for those who take one cell:",
              quantiles(usable + [math.inf] * (slots - len(usable))), "ms")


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


def print_skips(rows: list[Row]) -> None:
    if reasons := Counter(row["skip_reason"] for row in rows if row.get("skip_reason")):
        print(f"One subscriber skipped at most {max(int(row['most_skips_of_one']) for row in rows)}; for:",
              "; ".join(f"{reason} {count}" for reason, count in reasons.most_common(5)))


def print_ages(tables: list[list[Row]]) -> bool:
    """False if a promise was broken."""
    parts = [table for table in tables if not table or "fails" not in table[0]]
    grades = [row for table in tables for row in table if "fails" in row]
    first, last, usable = [], [], []
    one_cell_ms: dict[str, float] = {}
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
        if delivered or all(row.get("skips_of_one_cell") == "0" for row in rows):
            one_cell_ms[rows[0]["slot"]] = max(float(row["last_of_one_cell_ms"]) for row in rows)
        usable.append(last[-1] if delivered and any(row["usable"] == "1" for row in rows) else math.inf)
    if not usable:
        sys.exit("no subscriber's file has a timestamp")
    skipped = len(usable) - len(last)
    print(f"Delivered, usable or not, to the first subscriber: {quantiles(first)} ms")
    print(f"Delivered, usable or not, to the last subscriber:  {quantiles(last)} ms")
    if any(one_cell_ms.values()):
        print_one_cell(one_cell_ms, [grade for grade in grades if grade["basis"] == "sent"], len(usable))
    subscribers = sum(max(int(row["expected"]) for row in part) for part in parts)
    print(f"{len(parts)} parts, {subscribers} subscribers; "
          f"timestamps: {len(usable)}, skipped {skipped}, "
          f"unusable by schedule {usable.count(math.inf) - skipped}, {ungraded} of them ungraded")
    print_skips([row for part in parts for row in part])
    counts = print_unshown(grades or [row for part in parts for row in part])
    broken = "; ".join(f"{count} {what}" for what, count in breaches.items() if count)
    print("promises:", f"BROKEN: {broken}" if broken else "kept")
    print(f"usable state age by schedule: {quantiles(usable)} ms")
    for basis in "sent", "arrived", "surely arrived":
        counts &= print_grades(basis, grades, delivered_ms, len(usable))
    return counts and not broken


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="+", type=Path, help="each machine's folder of one run, or files")
    # A machine's folder may have been collected twice.
    files = {file.name if path.is_dir() else str(file): file for path in parser.parse_args().paths
             for file in (path.iterdir() if path.is_dir() else [path])}

    def texts(ending: str) -> list[str]:
        return [lzma.decompress(file.read_bytes()).decode() if file.suffix == ".xz" else file.read_text()
                for name, file in sorted(files.items()) if name.removesuffix(".xz").endswith(ending)]

    def tables(ending: str) -> list[list[Row]]:
        return [list(csv.DictReader(text.splitlines())) for text in texts(ending)]

    sound = True
    if machines := list(map(json.loads, texts("load.json"))):
        sound = print_load(machines) & print_saved(list(map(json.loads, texts("saved.json"))),
                                                   sum("stations" in one["roles"] for one in machines))
    if starts := tables(".start"):
        print_start(starts)
    sys.exit(0 if print_ages(tables(".csv")) and sound else 1)


if __name__ == "__main__":
    main()
