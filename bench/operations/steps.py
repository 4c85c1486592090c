#!/usr/bin/python3
"""An operator's part in bench/operations/drill, one step at a time, for a site on any machines.

Usage: steps.py SITE RECORD STEP [ARGUMENT...]

SITE is the folder that `init` made, and RECORD the one that `python3 -m tools.history record` fills. Each
step but the last two starts a phase, which lasts until the next. Whoever runs them works the machines:

  calm; model; lose; [destroy machines] replace MACHINE HOST...; [start their bundles there] recover;
  renew; [copy every bundle] retire; restart; end; [stop the stations] report START
"""

from __future__ import annotations

import json
import math
import os
import subprocess
import sys
import time
from bisect import bisect
from datetime import datetime
from pathlib import Path
from typing import Any

PROGRAM = os.environ.get("MERIDIAN_BINARY", "meridian")
SCENARIO = Path(__file__).resolve().with_name("scenario.toml")
PATIENCE_S = 300
# A feed from one gateway has gaps while that gateway restarts or relinks. The client library's must not.
STRIKE_GATEWAYS = {"retire nodes' certificates", "restart every node"}


def is_whole(node: dict[str, Any]) -> bool:
    return bool(node["ready"] and node["detail"].get("three_copies", True))


class Operator:
    def __init__(self, site: Path, record: Path) -> None:
        self.site, self.record = site, record
        self.marks = record / "marks.txt"

    def run(self, command: str, *arguments: object) -> str:
        words = [PROGRAM, *command.split(), str(self.site), *map(str, arguments)]
        began = time.monotonic()
        output = subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout
        if "--json" not in words:
            print(f"{time.monotonic() - began:6.1f} s  {command}: {output.splitlines()[-1:]}", flush=True)
        return output

    def begin(self, phase: str) -> None:
        with self.marks.open("a") as marks:
            print(time.time(), phase, file=marks)

    def nodes(self) -> list[dict[str, Any]]:
        return list(json.loads(self.run("status", "--json"))["nodes"])

    def wait_until_whole(self) -> None:
        limit = time.monotonic() + PATIENCE_S
        while ailing := [node for node in self.nodes() if not is_whole(node)]:
            if time.monotonic() > limit:
                raise TimeoutError(f"not whole after {PATIENCE_S} s: {ailing}")
            time.sleep(0.5)

    def calm(self) -> None:
        self.begin("calm")
        time.sleep(8)

    def model(self) -> None:
        self.begin("compare, stage and shadow a model")
        files = self.record / "model"
        self.run("model export", files)
        channels = files / "channels.csv"
        channels.write_text(channels.read_text().replace(",0.001,", ",0.002,", 100))
        self.run("model diff", files)
        self.run("model stage", files, "wider")
        self.run("model shadow", "wider")
        self.begin("activate it and roll back")
        for command in (("model activate", "wider"), ("model rollback",)):
            self.run(*command)
            time.sleep(5)

    def lose(self) -> None:
        self.begin("lose a store and an estimator")

    def replace(self, *machines_and_hosts: str) -> None:
        self.begin("replace them")
        for machine, host in zip(machines_and_hosts[::2], machines_and_hosts[1::2]):
            self.run("roster replace", machine, "--host", host)

    def recover(self) -> None:
        self.begin("wait for three copies")
        self.wait_until_whole()

    def renew(self) -> None:
        self.begin("renew all keys and certificates")
        self.run("key rotate")
        self.run("credential renew", "nodes", "stations")

    def retire(self) -> None:
        self.begin("retire stations' keys and certificates")
        self.run("key retire")
        self.run("credential retire", "stations")
        time.sleep(1)
        self.begin("retire nodes' certificates")
        self.run("credential retire")

    def restart(self, *options: str) -> None:
        self.begin("restart every node")
        self.run("restart", *options)
        self.wait_until_whole()

    def end(self) -> None:
        self.begin("end")
        time.sleep(2)

    def report(self, start: str) -> None:
        """Writes the phases for the history checker, and prints more figures. START is the scenario's."""
        times, names = zip(*(line.split(" ", 1) for line in self.marks.read_text().splitlines()))
        bounds = list(map(float, times))
        gateways = [node["name"] for node in self.nodes() if node["role"] == "gateway"]
        phases = [
            {"name": name, "start": began, "end": ended, "expect": ["no skips", "acks"]}
            | {"gateways": gateways if name in STRIKE_GATEWAYS else []}
            for name, began, ended in zip(names, bounds, bounds[1:])
        ]
        run = {"scenario": str(SCENARIO), "start": start, "phases": phases}
        (self.record / "run.json").write_text(json.dumps(run))

        firsts: list[list[dict[str, Any]]] = [[] for _ in range(len(bounds) + 1)]
        for line in (self.record / "one-gateway.watch").read_text().splitlines():
            received, _, text = line.partition(" ")
            record = json.loads(text)
            if "time" in record and not record.get("correction") and not record.get("late"):
                stamp = datetime.fromisoformat(record["time"]).timestamp()
                firsts[bisect(bounds, stamp)].append(record | {"age_ms": 1e3 * (float(received) - stamp)})
        print("timestamps  skipped  median age  worst  most dark buses  models  phase")
        for name, records in zip(names[:-1], firsts[1:]):
            estimates = [record for record in records if record["type"] == "estimate"]
            ages = sorted(e["age_ms"] for e in estimates) or [math.nan]
            dark = max((e["counts"]["unobservable"] for e in estimates), default=0)
            print(
                f"{len(records):10} {len(records) - len(estimates):8} {ages[len(ages) // 2]:11.0f} "
                f"{ages[-1]:6.0f} {dark:16} {len({e['model'] for e in estimates}):7}  {name}"
            )


if __name__ == "__main__":
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    getattr(Operator(Path(sys.argv[1]), Path(sys.argv[2])), sys.argv[3])(*sys.argv[4:])
