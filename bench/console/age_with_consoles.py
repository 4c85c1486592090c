#!/usr/bin/env python3
"""Runs the age benchmark once, with a roomful of consoles coming and going, and compares the spans.

    bench/console/age_with_consoles.py [--one-gateway] [options of age_bench]

Spans alternate, so that a machine that grows busier harms both sides alike. A span with consoles takes in
their arrival, when each loads the page and the model.
"""

import argparse
import csv
import math
import re
import subprocess
import sys
import tempfile
import time
from datetime import datetime
from pathlib import Path

HERE = Path(__file__).resolve().parent


def describe(rows: list[dict[str, str]]) -> str:
    ages = sorted(math.inf if int(row["skips"]) or int(row["unusable"]) else float(row["last_ms"])
                  for row in rows)
    median, p99, p999 = (ages[math.ceil(share * len(ages)) - 1] for share in (0.5, 0.99, 0.999))
    return (f"{len(ages)} timestamps, {ages.count(math.inf)} skipped or unusable; "
            f"median {median:.1f}, p99 {p99:.1f}, p99.9 {p999:.1f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bench", default=HERE.parents[1] / "build" / "age_bench")
    parser.add_argument("--span", type=int, default=15, help="seconds")
    parser.add_argument("--pairs", type=int, default=2)
    parser.add_argument("--one-gateway", action="store_true")
    parser.add_argument("--timestamps", type=Path, help="keep the benchmark's table here")
    options, for_bench = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as scratch:
        site, table = Path(scratch) / "site", options.timestamps or Path(scratch) / "ages.csv"
        seconds = str(2 * options.pairs * options.span)
        words = [options.bench, "--keep", site, "--timestamps", table, "--seconds", seconds, *for_bench]
        with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as bench:
            assert bench.stderr
            found = next(filter(None, (re.search(r"measuring .* from (\S+)", line) for line in bench.stderr)))
            start_s = datetime.fromisoformat(found[1]).timestamp()
            for pair in range(options.pairs):
                time.sleep(max(0, start_s + (2 * pair + 1) * options.span - time.time()))
                load = [sys.executable, str(HERE / "load.py"), str(site), "--seconds", str(options.span - 1)]
                subprocess.run(load + ["--one-gateway"] * options.one_gateway, check=True)
            sys.stderr.write(bench.stderr.read())
        spans: list[list[dict[str, str]]] = [[], []]
        for row in csv.DictReader(table.read_text().splitlines()):
            elapsed_s = datetime.fromisoformat(row["time"]).timestamp() - start_s
            spans[int(elapsed_s // options.span) % 2].append(row)
    print(f"without consoles: {describe(spans[0])}\nwith consoles:    {describe(spans[1])}")


if __name__ == "__main__":
    main()
