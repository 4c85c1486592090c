"""Weighted least squares and exact observability on a MATPOWER case, sharing no code with Meridian."""

from __future__ import annotations

import cmath
import heapq
import math
import random
import re
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import splu

PRIME = 2**64 - 59  # One more than a multiple of 4, so -1 has a square root.
ROOT = next(r for base in range(2, 50) if (r := pow(base, (PRIME - 1) // 4, PRIME)) ** 2 % PRIME == PRIME - 1)


def exact(value: complex) -> int:
    """The image of a floating-point complex number modulo the prime, with no rounding."""
    (a, b), (c, d) = complex(value).real.as_integer_ratio(), complex(value).imag.as_integer_ratio()
    return (a * pow(b, -1, PRIME) + ROOT * c * pow(d, -1, PRIME)) % PRIME


@dataclass
class Row:
    floats: dict[int, complex]
    exacts: dict[int, int]

    def __add__(self, other: Row) -> Row:
        buses = self.floats.keys() | other.floats.keys()
        return Row({b: self.floats.get(b, 0) + other.floats.get(b, 0) for b in buses},
                   {b: (self.exacts.get(b, 0) + other.exacts.get(b, 0)) % PRIME for b in buses})


def branch_rows(f: int, t: int, z: complex, charging: float, ratio: complex) -> tuple[Row, Row]:
    y, half = 1 / z, 0.5j * charging
    ey, eh = pow(exact(z), -1, PRIME), exact(half)
    er, ec = pow(exact(ratio), -1, PRIME), pow(exact(ratio.conjugate()), -1, PRIME)
    return (Row({f: (y + half) / abs(ratio) ** 2, t: -y / ratio.conjugate()},
                {f: (ey + eh) * er * ec % PRIME, t: -ey * ec % PRIME}),
            Row({f: -y / ratio, t: y + half}, {f: -ey * er % PRIME, t: (ey + eh) % PRIME}))


class Case:
    def __init__(self, path: Path) -> None:
        text = re.sub(r"%.*", "", path.read_text())

        def table(name: str) -> list[list[float]]:
            body = text.split(f"mpc.{name} = [")[1].split("]")[0]
            return [[float(cell) for cell in line.split()] for line in body.split(";") if line.strip()]

        base = float(text.split("mpc.baseMVA =")[1].split(";")[0])
        buses = table("bus")
        self.numbers = [int(bus[0]) for bus in buses]
        index = {number: i for i, number in enumerate(self.numbers)}
        self.stored = np.array([cmath.rect(bus[7], math.radians(bus[8])) for bus in buses])
        # By bus: each branch's row in the case, and the current into it.
        self.currents: dict[int, list[tuple[int, Row]]] = defaultdict(list)
        for position, branch in enumerate(table("branch"), 1):
            if branch[10]:
                f, t = index[int(branch[0])], index[int(branch[1])]
                ratio = cmath.rect(branch[8] or 1, math.radians(branch[9]))
                rows = branch_rows(f, t, complex(branch[2], branch[3]), branch[4], ratio)
                for bus, row in zip((f, t), rows):
                    self.currents[bus].append((position, row))
        generators = {index[int(generator[0])] for generator in table("gen")}
        self.balances: dict[int, Row] = {}
        for i, bus in enumerate(buses):
            if bus[2] == 0 and bus[3] == 0 and i not in generators:
                shunt = complex(bus[4], bus[5]) / base
                to_ground = Row({i: shunt}, {i: exact(shunt)})
                self.balances[i] = sum((row for _, row in self.currents[i]), to_ground)

    def matrix(self, rows: list[Row]) -> sparse.csc_matrix:
        values, at, buses = zip(*((v, i, b) for i, row in enumerate(rows) for b, v in row.floats.items()))
        return sparse.csc_matrix((values, (at, buses)), shape=(len(rows), len(self.numbers)), dtype=complex)

    def true_voltages(self) -> np.ndarray:
        """The stored voltages, moved the little that it takes to satisfy the zero injections exactly."""
        own = list(self.balances)
        matrix = self.matrix(list(self.balances.values()))
        voltages = self.stored.copy()
        for _ in range(2):
            voltages[own] -= splu(matrix[:, own]).solve(matrix @ voltages)
        return voltages


def analyse(rows: list[Row], bus_count: int) -> tuple[set[int], list[int]]:
    """The observable buses, and a largest set of independent columns, by plain Gaussian elimination."""
    left = [{b: v for b, v in row.exacts.items() if v} for row in rows]
    rows_with = defaultdict(set)
    for i, row in enumerate(left):
        for bus in row:
            rows_with[bus].add(i)
    queue = sorted((len(row), i) for i, row in enumerate(left))
    pivots = []
    while queue:
        size, i = heapq.heappop(queue)
        row = left[i]
        if size != len(row) or not row:
            continue
        left[i] = {}
        for bus in row:
            rows_with[bus].discard(i)
        pivot = min(row, key=lambda bus: len(rows_with[bus]))
        inverse = pow(row.pop(pivot), -1, PRIME)
        row = {bus: value * inverse % PRIME for bus, value in row.items()}
        pivots.append((pivot, row))
        for j in rows_with.pop(pivot):
            factor = left[j].pop(pivot)
            for bus, value in row.items():
                left[j][bus] = (left[j].get(bus, 0) - factor * value) % PRIME
                rows_with[bus].add(j)
                if left[j][bus] == 0:
                    del left[j][bus]
                    rows_with[bus].discard(j)
            heapq.heappush(queue, (len(left[j]), j))
    # A bus is observable exactly if every vector of the null space is zero there, so try a random one.
    dice = random.Random(0)
    null = [dice.randrange(1, PRIME) for _ in range(bus_count)]
    for pivot, row in reversed(pivots):
        null[pivot] = -sum(value * null[bus] for bus, value in row.items()) % PRIME
    return {bus for bus in range(bus_count) if null[bus] == 0}, sorted(pivot for pivot, _ in pivots)


class Solution:
    """Solves the augmented system [R H; Hᴴ 0], which never squares H, with a pivoting LU."""

    def __init__(self, case: Case, rows: list[Row], values: list[complex], variances: list[float]) -> None:
        balances = list(case.balances.values())
        self.observable, columns = analyse(rows + balances, len(case.numbers))
        h = case.matrix(rows + balances)[:, columns]
        self.scale = 1e3  # Brings the variances near to the coefficients.
        r = sparse.diags(np.array(variances + [1e-20] * len(balances)) * self.scale)
        self.system = sparse.bmat([[r, h], [h.conj().T, None]], format="csc")
        self.lu = splu(self.system)
        self.position = {bus: h.shape[0] + i for i, bus in enumerate(columns)}
        self.answer = self.solve(np.pad(np.array(values), (0, self.system.shape[0] - len(values))))

    def solve(self, right: np.ndarray) -> np.ndarray:
        answer = self.lu.solve(right)
        return answer + self.lu.solve(right - self.system @ answer)

    def voltage(self, bus: int) -> complex:
        return self.answer[self.position[bus]]

    def sigma(self, bus: int) -> float:
        unit = np.zeros(self.system.shape[0], complex)
        unit[self.position[bus]] = 1
        return math.sqrt(abs(self.solve(unit)[self.position[bus]]) / self.scale)
