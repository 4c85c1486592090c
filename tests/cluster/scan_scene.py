"""A grid with a real fleet of PMUs and SCADA's analogs, as files, with the truth to grade a scan state by.

Run it on a MATPOWER case to print the figures of journal/scan-states.md: scan_scene.py CASE FOLDER [SEED]
"""

from __future__ import annotations

import re
import sys
from pathlib import Path
from typing import Any

import numpy as np
import scipy.sparse as sp
from harness import meridian, read_rows, write_rows
from power_flow import Array, Case

Row = dict[str, Any]


def at(second: float) -> str:
    return f"2027-01-05T12:00:{second:09.6f}Z"


class Scene:
    """True impedances are up to 2% off the model's, and a quarter of the movable taps up to two steps."""

    def __init__(self, grid: Path, folder: Path, seed: int = 1, pmu_share: float = 0.2) -> None:
        self.grid, self.folder, self.dice = grid, folder, np.random.default_rng(seed)
        folder.mkdir(exist_ok=True)
        case = self.case = Case(grid)
        self.kv, count = case.bus[:, 9], len(case.branch)
        transformers = (case.branch[:, 8] != 0) | (self.kv[case.ends[0]] != self.kv[case.ends[1]])
        case.branch[:, 2:4] *= self.dice.uniform(0.98, 1.02, (count, 1))
        moves = 1 + 0.00625 * self.dice.choice([-2, -1, 1, 2], count)
        ranges = "".join(re.findall(r"mpc\.tap_ranges = {(.*?)}", grid.read_text(errors="replace"), re.S))
        fixed = set(re.findall(r"\t(\d+)\t(\d+)\t'.*'\t(\S+)\t\3;", ranges))
        fixed_ends = {(float(near), float(far)) for near, far, _ in fixed}
        self.can_move = [tuple(ends) not in fixed_ends for ends in case.branch[:, :2]]
        case.branch[:, 8] *= np.where((self.dice.uniform(size=count) < 0.25) & self.can_move, moves, 1)
        self.truth = case.solve()

        links = sp.coo_matrix((np.ones(transformers.sum()), case.ends[:, transformers]), (len(self.kv),) * 2)
        yards, self.yard = sp.csgraph.connected_components(links, directed=False)
        top = np.zeros(yards)
        np.maximum.at(top, self.yard, self.kv)
        lines = np.bincount(self.yard[case.ends[:, ~transformers]].ravel(), minlength=yards)
        chosen = np.argsort(-(top + 8 * lines + self.dice.normal(0, 25, yards)))[:round(pmu_share * yards)]
        station = dict(zip(chosen, range(1, yards + 1)))

        # The places are the buses, the branches' from ends and their to ends.
        self.buses = np.r_[np.arange(len(self.kv)), case.ends.ravel()]
        self.branches = [""] * len(self.kv) + 2 * list(range(1, count + 1))
        self.live = np.r_[case.live, np.tile(case.branch[:, 10] > 0, 2)]
        is_read = np.isin(self.yard, chosen) & (self.kv >= np.minimum(200, top[self.yard]))
        self.places = np.flatnonzero(is_read[self.buses] & self.live)
        self.channels = [
            {"station": station[self.yard[self.buses[place]]], "channel": f"C{place}",
             "kind": "I" if self.branches[place] else "V", "bus": case.numbers[self.buses[place]],
             "branch": self.branches[place]} for place in self.places]
        write_rows(folder / "channels.csv", self.channels)
        write_rows(folder / "stations.csv", [
            {"station": one, "signed": "yes" if one <= len(chosen) / 10 else "no"}
            for one in station.values()])
        self.gains = 1 + 0.003 * self.noise(len(self.places))
        self.readings: list[Row] = []

    def noise(self, count: int) -> Array:
        return (self.dice.normal(size=count) + 1j * self.dice.normal(size=count)) / np.sqrt(2)

    def read_phasors(self, second: float) -> None:
        phasors = np.r_[self.truth, sp.vstack(self.case.matrices()[1:]) @ self.truth][self.places]
        phasors *= self.gains + 0.0005 * self.noise(len(phasors))
        self.readings += [{"time": at(second), "station": row["station"], "channel": row["channel"],
                           "magnitude": abs(value), "angle": np.angle(value, deg=True)}
                          for row, value in zip(self.channels, phasors)]

    def read_analogs(self, second: float, gross_share: float = 0, kv_error: float = 0.005) -> list[Row]:
        """Nine places in ten have one. Powers are 2% and 1 MVA off. A gross one is marked `planted`."""
        case, dice = self.case, self.dice
        powers = self.truth[self.buses] * np.conj(sp.vstack(case.matrices()) @ self.truth) * case.base_mva
        injects = (case.bus[:, 2:4] != 0).any(axis=1) | np.isin(np.arange(len(self.kv)), case.plants)
        rows = []
        for place in np.flatnonzero(self.live):
            bus, branch, power = self.buses[place], self.branches[place], powers[place]
            read = []
            if (branch or injects[bus]) and dice.uniform() < 0.9:
                sigma = np.hypot(0.02 * abs(power), 1) / np.sqrt(2)
                read += [("mw", power.real, sigma), ("mvar", power.imag, sigma)]
            if not branch and dice.uniform() < 0.9:
                read.append(("kv", abs(self.truth[bus]) * self.kv[bus], kv_error * self.kv[bus]))
            for quantity, value, sigma in read:
                planted = dice.uniform() < gross_share
                error = dice.choice([-1, 1]) * dice.uniform(10, 50) if planted else dice.normal()
                rows.append({"time": at(second - dice.uniform(0, 2)), "quantity": quantity,
                             "bus": case.numbers[bus], "branch": branch, "value": value + error * sigma,
                             "sigma": sigma, "planted": planted})
        return rows

    def run(self, command: str, analogs: list[Row], out: Path, *options: object) -> Any:
        write_rows(self.folder / "readings.csv", self.readings)
        names = ["stations", "channels", "readings"]
        if analogs:
            write_rows(self.folder / "analogs.csv", analogs)
            names.append("analogs")
        tables = [f"--{name}={self.folder / name}.csv" for name in names]
        return meridian(command, "--grid", self.grid, *tables, "--out", out, *options, check=False)

    def scan(self, analogs: list[Row], *options: object) -> Result:
        done = self.run("estimate", analogs, self.folder / "out", "--steady", *options)
        assert done.returncode == 0, done.stderr
        return Result(self, done.stdout)


def key_of(row: Row) -> tuple[str, str, str]:
    return row["quantity"], str(row["bus"]), str(row["branch"])


class Result:
    def __init__(self, scene: Scene, said: str) -> None:
        self.said, self.rows = said, read_rows(scene.folder / "out" / "scan.csv")
        self.estimate = read_rows(scene.folder / "out" / "states.csv")[-len(self.rows):]
        self.findings = read_rows(scene.folder / "out" / "scan_measurements.csv")
        cells = [[row[name] or "nan" for row in self.rows] for name in ("vm", "va", "sigma")]
        vm, va, self.sigmas = np.array(cells, float)
        self.voltages = vm * np.exp(1j * np.radians(va))
        self.errors, self.has_value = abs(self.voltages - scene.truth), ~np.isnan(vm)
        self.telemetered = np.array([row["status"] == "telemetered" for row in self.rows])

    def named(self, *reasons: str) -> set[tuple[str, str, str]]:
        return {key_of(row) for row in self.findings if row["reason"] in reasons}


def main(grid: str, folder: str, seed: str = "1") -> None:
    scene = Scene(Path(grid), Path(folder), int(seed))
    scene.read_phasors(30)
    for gross_share, kv_error in (0, 0.005), (0, 0.002), (0.02, 0.005), (0.02, 0.002):
        analogs = scene.read_analogs(30, gross_share, kv_error)
        result = scene.scan(analogs)
        planted = {key_of(row) for row in analogs if row["planted"]}
        caught, unchecked = result.named("residual", "implausible value"), result.named("nothing checks it")
        errors, sigmas = result.errors[result.has_value], result.sigmas[result.has_value]
        seen = np.mean([row["vm"] != "" for row in result.estimate])
        print(f"gross {gross_share:.0%}, kV {kv_error:.1%}: with a value "
              f"{seen:.1%} -> {result.has_value.mean():.2%}; "
              f"within 3 sigmas {np.mean(errors < 3 * sigmas):.2%}, 0.01 pu {np.mean(errors < 0.01):.2%}, "
              f"both {np.mean(errors < np.minimum(3 * sigmas, 0.01)):.2%}; worst {errors.max():.4f}; "
              f"of {len(planted)} gross, {len(planted & caught)} named "
              f"and {len(planted & unchecked)} unchecked; "
              f"{len(caught - planted)} of {len(analogs)} sound ones named")


if __name__ == "__main__":
    main(*sys.argv[1:])
