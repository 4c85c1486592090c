"""Grids whose true state a test can work out and change, with their meters and their tables."""

from __future__ import annotations

import cmath
import math
import random
import re
from dataclasses import dataclass, field, replace
from datetime import datetime, timezone

import numpy as np
from harness import meridian, read_rows, write_rows

LINE = 0.003 + 0.03j
KV = 230
TRUSTED = "anchored", "checked", "unchecked"


def iso(seconds):
    return datetime.fromtimestamp(seconds, timezone.utc).isoformat()


def polar(magnitude, degrees):
    return cmath.rect(float(magnitude), math.radians(float(degrees)))


@dataclass
class Circuit:
    """Loads are admittances and plants hold their voltage, so that any state is one linear solve.

    Station N stands at bus N, and measures its voltage "V", and "I<far bus>" for each of `meters[N]`.
    """

    lines: dict[tuple[int, int], complex]  # Impedances.
    loads: dict[int, complex]  # MW and Mvar at 1 pu.
    plants: dict[int, complex]  # Voltages.
    meters: dict[int, list[int]] | None = None  # By default everything is measured.
    signed: tuple[int, ...] = ()
    breakers: tuple[tuple[int, int], ...] = ()  # The ends that have a bit, "CB<far bus>".
    areas: dict[int, int] = field(default_factory=dict)
    opened: frozenset[tuple[int, int]] = frozenset()

    def __post_init__(self):
        self.buses = sorted({bus for ends in self.lines for bus in ends})
        self.meters = self.meters or {bus: self.neighbours(bus) for bus in self.buses}
        at = {bus: place for place, bus in enumerate(self.buses)}
        matrix = np.diag([self.loads.get(bus, 0).conjugate() / 100 + 1e-9j for bus in self.buses])
        for near in self.buses:
            for far in self.neighbours(near):
                matrix[at[near], [at[near], at[far]]] += self.admittance(near, far) * np.array([1, -1])
        for bus in self.plants:
            matrix[at[bus]] = np.eye(len(at))[at[bus]]
        held = [self.plants.get(bus, 0) for bus in self.buses]
        self.voltage = dict(zip(self.buses, map(complex, np.linalg.solve(matrix, held))))

    def neighbours(self, bus):
        return [sum(ends) - bus for ends in self.lines if bus in ends]

    def admittance(self, near, far):
        ends = (near, far) if (near, far) in self.lines else (far, near)
        return 0 if ends in self.opened else 1 / self.lines[ends]

    def current(self, near, far):
        return (self.voltage[near] - self.voltage[far]) * self.admittance(near, far)

    def readings(self, station):
        currents = {f"I{far}": self.current(station, far) for far in self.meters[station]}
        return {"V": self.voltage[station], **currents}

    def bits(self, station):
        return {
            f"CB{far}": bool(self.admittance(near, far))
            for near, far in self.breakers if near == station
        }

    def case(self):
        """In MATPOWER's form."""
        buses, plants = [], []
        for bus, voltage in self.voltage.items():
            load = self.loads.get(bus, 0j) * abs(voltage) ** 2
            kind = 3 if bus == min(self.plants) else 2 if bus in self.plants else 1
            buses.append(f"{bus} {kind} {load.real} {load.imag} 0 0 {self.areas.get(bus, 1)} {abs(voltage)} "
                         f"{math.degrees(cmath.phase(voltage))} {KV} 1 1.1 0.9;")
            if bus in self.plants:
                sent = sum(self.current(bus, far) for far in self.neighbours(bus))
                made = load + 100 * voltage * sent.conjugate()
                plants.append(f"{bus} {made.real:.6f} {made.imag:.6f} 900 -900 {abs(voltage)} 100 1 900 0;")
        branches = [f"{a} {b} {z.real} {z.imag} 0 0 0 0 0 0 {int((a, b) not in self.opened)} -360 360;"
                    for (a, b), z in self.lines.items()]
        tables = {"bus": buses, "gen": plants, "branch": branches}
        return "mpc.version = '2';\nmpc.baseMVA = 100;\n" + "".join(
            f"mpc.{name} = [\n" + "\n".join(rows) + "\n];\n" for name, rows in tables.items())

    def write(self, folder, columns=lambda station: {}, case=None):
        """Writes the case and the tables, and returns the options that name them."""
        folder.mkdir(parents=True, exist_ok=True)
        (folder / "grid.m").write_text(case or self.case())
        tables = {
            "stations": [{"station": one, "signed": "yes" if one in self.signed else "no", **columns(one)}
                         for one in self.meters],
            "channels": [{"station": one, "channel": name, "kind": name[0], "bus": one, "to_bus": name[1:],
                          "sigma": 0.001, "sigma_rel": 0.002}
                         for one in self.meters for name in self.readings(one)],
            "breakers": [{"station": near, "bit": f"CB{far}", "bus": near, "to_bus": far}
                         for near, far in self.breakers],
        }
        options = ["--grid", folder / "grid.m"]
        for name, rows in tables.items():
            if rows:
                write_rows(folder / f"{name}.csv", rows)
                options += f"--{name}", folder / f"{name}.csv"
        return options

    def snapshot(self, absent=()):
        return {(one, name): value for one in self.meters if one not in absent
                for name, value in self.readings(one).items()}


def chain(length, **more):
    """Buses in a row, with small loads and a plant at each end."""
    return Circuit({(bus, bus + 1): LINE / 3 for bus in range(1, length)},
                   {bus: 3 + 0.5j for bus in range(1, length + 1)}, {1: 1.03, length: 1.03}, **more)


def tripped(circuit, *lines, **more):
    return replace(circuit, opened=frozenset(lines), **more)


def behind_a_breaker(length=4):
    """Only a breaker bit tells whether bus 102 hangs on 101, or on the weak line from the sagging 103."""
    base = chain(length)
    spur = {(1, 101): LINE, (101, 102): LINE, (101, 103): LINE / 3, (102, 103): 13 * LINE}
    return Circuit(base.lines | spur, base.loads | {102: 25 + 5j, 103: 280 + 30j}, base.plants,
                   {**base.meters, 1: [2, 101], 101: [], 103: []}, breakers=((101, 102),))


def estimate(folder, tables, snapshots, run=10**6, noise=3e-4):
    """Runs `meridian estimate` on {(station, channel): phasor} for each timestamp.

    After each `run` of them comes a gap that the estimator remembers nothing across.
    Returns for each its states by bus, and its findings.
    """
    dice = random.Random(1)
    write_rows(folder / "readings.csv", [
        {"time": iso(1.8e9 + index / 60 + index // run * 100), "station": station, "channel": name,
         "magnitude": abs(read), "angle": math.degrees(cmath.phase(read))}
        for index, snapshot in enumerate(snapshots) for (station, name), value in snapshot.items()
        for read in [value + complex(dice.gauss(0, noise), dice.gauss(0, noise))]])
    meridian("estimate", *tables, "--readings", folder / "readings.csv", "--out", folder / "out")
    results = {}
    for row in read_rows(folder / "out" / "states.csv"):
        results.setdefault(row["time"], ({}, []))[0][int(row["bus"])] = row
    for row in read_rows(folder / "out" / "measurements.csv"):
        results[row["time"]][1].append(row)
    return list(results.values())


def error_of(state, truth):
    """Of a row of states.csv or a bus of a record. One without a value has none."""
    return abs(polar(state["vm"], state["va"]) - truth) if state.get("vm") not in (None, "") else 0


def is_misleading(state, truth):
    """Whether it is trusted, and further off than its sigma allows."""
    return state["status"] in TRUSTED and error_of(state, truth) > max(0.01, 6 * float(state["sigma"]))


def edit_branches(case_file, edit):
    """Rewrites a case's branches, which `edit` takes and gives as lists of words."""
    text = case_file.read_text()
    table = re.search(r"mpc.branch = \[\n(.*?)\];", text, re.S)[1]
    rows = edit([line.strip(" \t;").split() for line in table.splitlines()])
    case_file.write_text(text.replace(table, "".join(" ".join(row) + ";\n" for row in rows)))
