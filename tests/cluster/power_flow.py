"""A MATPOWER reader and Newton's power flow that share no code with Meridian."""

from __future__ import annotations

import re
from pathlib import Path
from typing import Any

import numpy as np
import scipy.sparse as sp
from scipy.sparse.linalg import spsolve

Array = np.ndarray[Any, Any]


class Case:
    def __init__(self, file: Path) -> None:
        text = file.read_text(errors="replace")

        def table(name: str) -> Array:
            body = re.findall(rf"^mpc\.{name} = \[(.*?)\];", text, re.S | re.M)[0]
            rows = [line.split("%")[0].replace(";", "").split() for line in body.splitlines()]
            return np.array([row for row in rows if row], float)

        self.base_mva = float(re.findall(r"mpc\.baseMVA = (.*);", text)[0])
        self.bus, self.gen, self.branch = table("bus"), table("gen"), table("branch")
        self.numbers = self.bus[:, 0].astype(int)
        row_of = np.vectorize({number: row for row, number in enumerate(self.numbers)}.get)
        self.ends, self.plants = row_of(self.branch[:, :2].T), row_of(self.gen[:, 0])
        self.voltages = self.bus[:, 7] * np.exp(1j * np.radians(self.bus[:, 8]))
        self.live = self.bus[:, 1] != 4

    def matrices(self) -> tuple[Any, Any, Any]:
        """They give the currents into the buses, the branches' from ends and their to ends."""
        r, x, b, tap, shift, on = self.branch[:, [2, 3, 4, 8, 9, 10]].T
        series, ratio = on / (r + 1j * x), np.where(tap == 0, 1, tap) * np.exp(1j * np.radians(shift))
        own, rows, shape = series + 0.5j * b * on, np.arange(len(r)), (len(r), len(self.bus))
        near, far = (sp.csr_matrix((np.ones(len(r)), (rows, end)), shape) for end in self.ends)
        into_from = sp.diags(own / abs(ratio) ** 2) @ near - sp.diags(series / ratio.conj()) @ far
        into_to = sp.diags(own) @ far - sp.diags(series / ratio) @ near
        shunts = sp.diags((self.bus[:, 4] + 1j * self.bus[:, 5]) / self.base_mva)
        return (near.T @ into_from + far.T @ into_to + shunts).tocsr(), into_from, into_to

    def solve(self) -> Array:
        """Starts from the stored voltages, a little disturbed, so that it has work to do."""
        y, on = self.matrices()[0], self.gen[:, 7] > 0
        power = -(self.bus[:, 2] + 1j * self.bus[:, 3])
        np.add.at(power, self.plants[on], self.gen[on, 1] + 1j * self.gen[on, 2])
        vm, va = abs(self.voltages), np.angle(self.voltages)
        vm[self.plants[on]] = self.gen[on, 5]
        holds = np.isin(np.arange(len(vm)), self.plants[on]) & (self.bus[:, 1] > 1)
        assert holds[self.bus[:, 1] == 3].all(), "a reference bus has no generator"
        turns, floats = np.flatnonzero(self.bus[:, 1] < 3), np.flatnonzero(self.live & ~holds)
        va[turns] += 1e-4
        for _ in range(20):
            v = vm * np.exp(1j * va)
            miss = v * np.conj(y @ v) - power / self.base_mva
            misses = np.r_[miss.real[turns], miss.imag[floats]]
            if abs(misses).max() < 1e-8:
                return v
            at, current, unit = sp.diags(v), sp.diags(y @ v), sp.diags(v / vm)
            by_angle = (1j * at @ (current - y @ at).conj()).tocsr()[:, turns]
            by_size = (at @ (y @ unit).conj() + current.conj() @ unit).tocsr()[:, floats]
            both = sp.hstack([by_angle, by_size]).tocsr()
            step = spsolve(sp.vstack([both.real[turns], both.imag[floats]]).tocsc(), -misses)
            va[turns] += step[:len(turns)]
            vm[floats] += step[len(turns):]
        raise AssertionError("the power flow doesn't converge")
