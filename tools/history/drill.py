"""Runs a trial site on this machine under attack, and strikes it with one fault after another."""

from __future__ import annotations

import json
import os
import random
import resource
import shutil
import signal
import subprocess
import time
from contextlib import contextmanager
from dataclasses import asdict
from pathlib import Path
from typing import Any, Callable, Iterator

from .phases import DEADLINE_S, Phase
from .recorder import recording
from .site import Site, iso, owns_concentrator

SCENARIO = Path(__file__).with_name("attacks.toml")
PATIENCE_S = 180  # Also the time within which three copies must be restored.
CONNECT_S = 6  # A station that is cut off before it first connects measures nothing, so it has no backfill.
UNHARMED = ("no skips", "acks")


def _survive_failed_writes() -> None:
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)


class Drill:
    def __init__(self, site: Site, folder: Path, hold_s: float, seed: int, scenario: Path = SCENARIO) -> None:
        self.site, self.folder, self.hold_s = site, folder, hold_s
        self.scenario, self.owned = scenario, ""
        self.random = random.Random(seed)
        self.phases: list[Phase] = []
        self.everyone = [node["name"] for node in site.nodes]
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> Drill:
        (self.folder / "logs").mkdir(parents=True)
        return self

    def __exit__(self, *_: object) -> None:
        self.kill(*self._processes)

    def run(self, faults: list[Callable[[Drill], None]]) -> None:
        """Leaves the nodes running, for the check to read the archive."""
        self.start(*self.everyone)
        start = iso(begins := time.time() + CONNECT_S)
        record = self.folder / "stations.sent"
        self.spawn("simulator", "simulate", "--scenario", self.scenario, "--start", start, "--record", record)
        if owns_concentrator(self.scenario):
            self._give_up_concentrator()
        self.wait_until_whole()
        time.sleep(max(0, begins - time.time()))
        with recording(self.site, self.folder):
            time.sleep(3 + self.hold_s)  # Estimates flow before the last stations have connected.
            with self.phase("calm", *UNHARMED):
                self.hold()
            for fault in faults:
                self.let_phase_end()
                fault(self)
            time.sleep(2)
        self.send(signal.SIGINT, "simulator")
        self._processes.pop("simulator").wait()
        self.wait_until_whole(estimates=False)
        run = {
            "scenario": str(self.scenario),
            "start": start,
            "owned": self.owned,
            "phases": [asdict(phase) for phase in self.phases],
        }
        (self.folder / "run.json").write_text(json.dumps(run, indent=1))

    def _give_up_concentrator(self) -> None:
        """The simulator kills an honest concentrator, and runs the attacker's in its place."""
        for _ in range(PATIENCE_S):
            time.sleep(1)
            for node in self.site.with_role("concentrator"):
                if self._processes[node["name"]].poll():
                    self.kill(node["name"])
                    self.everyone.remove(node["name"])
                    self.owned = node["name"]
                    return
        raise TimeoutError("the attacker never took a concentrator")

    @contextmanager
    def phase(
        self, name: str, *expect: str, struck: list[str] | None = None, first_cell: list[str] | None = None
    ) -> Iterator[None]:
        """`first_cell` is what that cell expects besides."""
        start = time.time()
        yield
        others = [*expect, "no skips"] if first_cell else list(expect)
        cells = {"1": [*expect, *first_cell]} if first_cell else {}
        self.phases.append(Phase(name, start, time.time(), others, struck or [], cells))

    def pick(self, role: str, count: int = 1, group: int = 0) -> list[str]:
        """Estimators are of the first cell, and stores of one group, so that they fail together."""
        names = [node["name"] for node in self.site.with_role(role) if node.get("cell", 1) == 1]
        if role == "store":
            names = [name for name in names if name in self.site.group_stores[group]]
        return self.random.sample([name for name in names if name in self.everyone], count)

    def data(self, name: str) -> Path:
        return self.site.folder / "data" / name

    def hold(self) -> None:
        time.sleep(self.hold_s)

    def starve(self) -> None:
        """Like `hold`, but each node stands still for half of the time, in stretches of up to a second or so.

        Unlike a limit on cores, that overloads a site of any size, and unevenly.
        """
        running = [name for name in self.everyone if name in self._processes]
        dice = random.Random(self.random.random())  # So that later victims don't depend on the time.
        end = time.monotonic() + self.hold_s
        while time.monotonic() < end:
            self.send(dice.choice([signal.SIGSTOP, signal.SIGCONT]), dice.choice(running))
            time.sleep(0.1 / len(running))
        self.send(signal.SIGCONT, *running)

    def let_phase_end(self) -> None:
        """The last timestamps of a phase are still on their way, and the next fault must not strike them."""
        time.sleep(2 * DEADLINE_S)

    def spawn(self, name: str, command: str, *arguments: object) -> None:
        with (self.folder / "logs" / f"{name}.log").open("ab") as log:
            words = self.site.command(command, *arguments)
            self._processes[name] = subprocess.Popen(
                words, stdout=subprocess.DEVNULL, stderr=log, preexec_fn=_survive_failed_writes
            )

    def operate(self, command: str, *arguments: object) -> None:
        subprocess.run(self.site.command(command, *arguments), check=True, stdout=subprocess.DEVNULL)

    def start(self, *names: str) -> None:
        for name in names:
            self.spawn(name, "node", name)

    def send(self, number: signal.Signals, *names: str) -> None:
        for name in names:
            self._processes[name].send_signal(number)

    def freeze(self, *names: str) -> None:
        """Returns once every thread stands still: one that is in a slow call still finishes it."""
        self.send(signal.SIGSTOP, *names)
        for name in names:
            os.waitid(os.P_PID, self._processes[name].pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def limit_files(self, size: int, *names: str) -> None:
        """At 0 every write to a file fails, which needs no privilege, as a full file system would."""
        for name in names:
            resource.prlimit(self._processes[name].pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    def kill(self, *names: str) -> None:
        self.send(signal.SIGKILL, *names)
        for name in names:
            self._processes.pop(name).wait()

    def destroy(self, *names: str) -> None:
        self.kill(*names)
        for name in names:
            shutil.rmtree(self.data(name), ignore_errors=True)

    def wait_until_whole(self, estimates: bool = True) -> None:
        """Until every running node is ready, and every running store vouches for three copies."""

        def whole(node: dict[str, Any]) -> bool:
            if node["role"] == "store":
                return bool(node["up"] and node["ready"] and node["detail"]["three_copies"])
            return bool(node["up"] and node["ready"]) or not estimates

        limit = time.monotonic() + PATIENCE_S
        while True:
            if ended := [
                name for name in self.everyone if name in self._processes and self._processes[name].poll()
            ]:
                raise RuntimeError(f"{ended} ended unasked; see {self.folder / 'logs'}")
            status = json.loads(
                subprocess.run(self.site.command("status", "--json"), capture_output=True).stdout
            )
            ailing = [node for node in status["nodes"] if node["name"] in self._processes and not whole(node)]
            if not ailing and (status["ready"] or not estimates):
                return
            if time.monotonic() > limit:
                raise TimeoutError(f"not whole after {PATIENCE_S} s: {ailing or 'no estimates flow'}")
            time.sleep(0.5)
