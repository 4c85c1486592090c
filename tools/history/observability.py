"""Which buses a set of measurements leaves free, from the case file and the channel table alone."""

from __future__ import annotations

import re
from collections import Counter, defaultdict
from functools import lru_cache
from typing import Iterable

import numpy as np

from . import feed

GROUP_MAX = 600  # Unknown buses in one dense decomposition. Larger groups are left unjudged.

HALO = 8  # Branches. A cell takes six, and then the rest of each substation.

Equation = dict[int, complex]  # By bus.


def _matrix(case: str, name: str) -> list[list[float]]:
    rows = re.split(rf"mpc\.{name} = \[", case)[1].partition("]")[0]
    return [[float(cell) for cell in row.split()] for row in rows.split(";") if row.strip()]


class Network:
    def __init__(self, case: str, channels: list[dict[str, str]], own: Iterable[int] | None = None) -> None:
        """A cell's has its stations' channels and its `own` buses, and answers only for those."""
        base_mva = float(case.partition("mpc.baseMVA =")[2].partition(";")[0])
        bus_rows = _matrix(case, "bus")
        self.buses = [int(row[0]) for row in bus_rows]
        column = {bus: index for index, bus in enumerate(self.buses)}
        self.own = np.isin(self.buses, self.buses if own is None else list(own))
        self._own_numbers = np.array(self.buses)[self.own]
        injections = {int(row[0]): {int(row[0]): complex(row[4], row[5]) / base_mva} for row in bus_rows}
        currents: dict[tuple[int, int, int], Equation] = {}
        circuits: Counter[frozenset[int]] = Counter()
        for row in _matrix(case, "branch"):
            near, far = int(row[0]), int(row[1])
            circuits[pair := frozenset((near, far))] += 1
            series = row[10] / complex(row[2], row[3])
            shunted = series + 0.5j * row[4] * row[10]
            tap = (row[8] or 1.0) * np.exp(1j * np.radians(row[9]))
            currents[near, far, circuits[pair]] = {near: shunted / abs(tap) ** 2, far: -series / tap.conj()}
            currents[far, near, circuits[pair]] = {far: shunted, near: -series / tap}
        for (bus, _, _), current in currents.items():
            for other, admittance in current.items():
                injections[bus][other] = injections[bus].get(other, 0) + admittance

        self._ends = np.array([(column[near], column[far]) for near, far, _ in currents]).T
        in_halo = self._around(self.own.copy(), HALO)

        # By (station, channel). A zero injection has station 0.
        equations: dict[tuple[int, str], Equation] = {}
        for channel in channels:
            bus = int(channel["bus"])
            equations[int(channel["station"]), channel["channel"]] = (
                {bus: 1}
                if channel["kind"] == "V"
                else currents[bus, int(channel["to_bus"]), int(channel["circuit"])]
            )
        generators = {int(row[0]) for row in _matrix(case, "gen")}
        for row, inside in zip(bus_rows, in_halo):
            if inside and not row[2] and not row[3] and int(row[0]) not in generators:
                equations[0, f"ZI{int(row[0])}"] = injections[int(row[0])]

        self._rows = {key: row for row, key in enumerate(equations)}
        self._stations = np.array([station for station, _ in equations])
        self._terms = np.array(
            [(row, column[bus], y) for row, e in enumerate(equations.values()) for bus, y in e.items() if y],
            [("row", int), ("bus", int), ("y", complex)],
        )

    def among_own(self, buses: Iterable[int]) -> feed.Mask:
        return np.isin(self._own_numbers, list(buses))

    def taken_in(self, findings: Iterable[feed.Finding]) -> feed.Mask:
        """The measurements and zero injections that an estimate doesn't disown."""
        unused = [finding for finding in findings if finding.verdict != feed.FLAGGED]
        rows = ~np.isin(self._stations, [f.station for f in unused if f.subject == feed.STATION])
        for finding in unused:
            if finding.subject in (feed.CHANNEL, feed.ZERO_INJECTION):
                if (row := self._rows.get((finding.station, finding.name))) is not None:
                    rows[row] = False
        return rows

    def undetermined(self, findings: Iterable[feed.Finding]) -> feed.Mask:
        return self._free(self.taken_in(findings), unjudged=False)

    @lru_cache(4)
    def reach(self, stations: frozenset[int]) -> tuple[feed.Mask, feed.Mask]:
        """These stations' measurements, and the buses that they and the zero injections determine."""
        rows = np.isin(self._stations, list(stations))
        return rows, ~self._free(rows | (self._stations == 0), unjudged=True)

    @lru_cache(4)
    def near(self, stations: frozenset[int]) -> feed.Mask:
        """The buses within two branches of one that these stations measure."""
        buses = np.zeros(len(self.buses), bool)
        buses[self._terms["bus"][np.isin(self._stations, list(stations))[self._terms["row"]]]] = True
        return self._around(buses, 2)[self.own]

    def _around(self, buses: feed.Mask, branches: int) -> feed.Mask:
        for _ in range(branches):
            buses[self._ends[1][buses[self._ends[0]]]] = True
        return buses

    def _free(self, rows: feed.Mask, unjudged: bool) -> feed.Mask:
        """Buses that can move while all these rows stay the same. Too large a group gets `unjudged`."""
        terms = self._terms[rows[self._terms["row"]]]
        free = np.ones(len(self.buses), bool)
        while len(solved := terms["bus"][np.bincount(terms["row"])[terms["row"]] == 1]):
            free[solved] = False
            terms = terms[free[terms["bus"]]]
        free[terms["bus"]] = False
        equations: dict[int, Equation] = defaultdict(dict)
        for row, bus, y in terms.tolist():
            equations[row][bus] = y
        for group in _connected(list(equations.values())):
            if len(buses := set[int]().union(*group)) > GROUP_MAX:
                free[list(buses)] = unjudged
            elif self.own[list(buses)].any():
                free[list(_in_null_space(group))] = True
        return free[self.own]


def _connected(equations: list[Equation]) -> Iterable[list[Equation]]:
    touching = defaultdict(list)
    for index, equation in enumerate(equations):
        for bus in equation:
            touching[bus].append(index)
    left = set(range(len(equations)))
    while left:
        group = [left.pop()]
        for index in group:
            reached = {other for bus in equations[index] for other in touching[bus]} & left
            left -= reached
            group += reached
        yield [equations[index] for index in group]


def _in_null_space(equations: list[Equation]) -> set[int]:
    column = {bus: index for index, bus in enumerate(set[int]().union(*equations))}
    matrix = np.zeros((len(equations), len(column)), complex)
    for row, equation in zip(matrix, equations):
        row[[column[bus] for bus in equation]] = list(equation.values())
        row /= np.linalg.norm(row)
    _, strengths, directions = np.linalg.svd(matrix)
    # A direction weaker than this would have a sigma of 10^8 pu, so no estimate may rest on it either.
    freedom = np.linalg.norm(directions[np.count_nonzero(strengths > 1e-12):], axis=0)
    return {bus for bus, index in column.items() if freedom[index] > 1e-5}
