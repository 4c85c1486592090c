"""Open bugs of the estimate that take a grid of a thousand buses, worked on in one process."""

import random
import re
import subprocess

import numpy as np
import pytest
from circuit import estimate
from harness import meridian, read_rows
from lab import built, promise
from reference_wls import Case, Row
from scipy import sparse
from scipy.sparse.linalg import spsolve


class Generated:
    """The grid and stations of `meridian init`. Loads are admittances, and plants hold their voltage."""

    def __init__(self, lab, buses):
        self.folder = lab.folder / "site"
        meridian("init", self.folder, "--buses", buses)
        self.tables = ["--grid", self.folder / "grid.m", "--stations", self.folder / "stations.csv",
                       "--channels", self.folder / "channels.csv"]
        case = Case(self.folder / "grid.m")
        self.calm = case.true_voltages()
        self.network = case.matrix([sum((row for _, row in case.currents[bus]), Row({}, {}))
                                    for bus in range(len(self.calm))])
        self.shunts = -(self.network @ self.calm) / self.calm
        plants = (self.folder / "grid.m").read_text().split("mpc.gen = [\n")[1].split("]")[0].splitlines()
        self.plants = sorted({case.numbers.index(int(line.split()[0])) for line in plants})
        self.unsigned = [
            row["station"] for row in read_rows(self.folder / "stations.csv") if row["signed"] == "no"
        ]
        self.channels = {}
        for row in read_rows(self.folder / "channels.csv"):  # A current's name ends in its branch's row.
            bus, branch = case.numbers.index(int(row["bus"])), int(row["channel"].partition("_")[2] or 0)
            meter = dict(case.currents[bus])[branch] if branch else Row({bus: 1}, {})
            self.channels[row["station"], row["channel"]] = meter
        self.meters = case.matrix(list(self.channels.values()))

    def readings(self, stopped=None):
        """As the case has it, or without the plant at a bus."""
        shunts, held = self.shunts.copy(), np.zeros(len(self.calm))
        held[self.plants] = 1
        if stopped is not None:
            shunts[stopped] = held[stopped] = 0
        matrix = sparse.diags(1 - held) @ (self.network + sparse.diags(shunts)) + sparse.diags(held)
        return dict(zip(self.channels, map(complex, self.meters @ spsolve(matrix.tocsc(), held * self.calm))))


def test_zero_currents_darken_no_bus_that_honest_stations_determine(lab):
    grid = Generated(lab, 1000)
    liars, calm = set(random.Random(1).sample(grid.unsigned, 29)), grid.readings()
    without = {channel: value for channel, value in calm.items() if channel[0] not in liars}
    zeroed = {channel: 0j if channel[0] in liars and channel[1][0] == "I" else value
              for channel, value in calm.items()}
    results = estimate(lab.folder, grid.tables, [without, *[calm] * 10, zeroed])
    lost = sum(bool(row["vm"]) and not results[-1][0][bus]["vm"] for bus, row in results[0][0].items())
    promise(lost <= 5, f"{lost} buses go dark that have a value when those stations are absent")


def test_a_generators_trip_gets_no_closed_branch_named_open(lab):
    grid = Generated(lab, 1000)
    calm = grid.readings()
    trips = [one for plant in grid.plants[::3] for one in (calm, calm, grid.readings(stopped=plant))]
    named = [one["channel"] for _, findings in estimate(lab.folder, grid.tables, trips, run=3)
             for one in findings if one["reason"] == "branch open" and not one["station"]]
    promise(not named, f"no branch opened, and {named} are named open")


def benchmark(command):
    program, *arguments = command.split()
    return subprocess.check_output([built(program), *arguments], text=True).splitlines()


def test_a_storm_leaves_no_trusted_bus_wrong(lab):
    totals = benchmark(
        "checks_bench storm --from 2.9 --seconds 2.4 --seed 501 --seeds 3 --single-bus --buses 2000")
    wrong = sum(map(float, totals[-1].split()[10:13]))
    promise(not wrong, f"{wrong} trusted buses a timestamp are wrong")


@pytest.mark.parametrize("event", ["island", "tap-moves"])
def test_estimates_stay_usable_through_a_real_event(lab, event):
    totals = benchmark(f"checks_bench {event} --from 2 --seconds 0.2 --seeds 8 --buses 1000")
    unusable = totals[-1].split()[2]
    promise(unusable.startswith("0/"), f"{unusable} estimates are unusable")


def test_a_slow_bend_leaves_at_most_2_percent_of_its_buses_trusted(lab):
    row = benchmark("bend_bench --seed 501 --seeds 2 --at 28 --buses 1500 slow-bend")[-1]
    trusted = float(row.split("|")[4].partition("%")[0])
    promise(trusted <= 2, f"{trusted}% of the moved buses stay trusted")


def test_no_moved_tap_goes_unnamed(lab):
    [row] = [
        line for line in benchmark("fault_sweep --buses 300 --seed 11 --only 1.25") if line.startswith("tap")
    ]
    missed = int(row.split("|")[1].split()[-1])
    promise(not missed, f"{missed} moves of 1.25% leave a trace, and are not named")


@pytest.mark.parametrize("attack", [
    "storm --buses 200 --seed 21 --seeds 2 --from 2.9 --seconds 2.4",
    "gaps-and-bent --buses 3000 --seed 17 --from 4 --seconds 0.15",
    "all-unsigned-forged --buses 1000 --seeds 8 --from 4 --seconds 0.3",
], ids=lambda attack: attack.split()[0])
def test_estimates_stay_usable_under_attack(lab, attack):
    unusable = re.search(r"\d+/\d+", benchmark(f"checks_bench {attack}")[-1])[0]
    promise(unusable.startswith("0/"), f"{unusable} estimates are unusable")


def test_an_unreported_trip_leaves_no_trusted_bus_wrong(lab):
    row = benchmark("fault_sweep --buses 300 --seed 2 --only unreported")[-1]
    anchored, _, checked, unchecked, _ = map(int, row.split("|")[2].split())
    promise(not (wrong := anchored + checked + unchecked), f"{wrong} trips leave a trusted bus wrong")


def test_a_cells_sigmas_are_near_the_global_estimates(lab):
    row = benchmark("cells_bench --buses 3000 --cells 6 --seed 1 --seconds 0.1 smooth-bend")[-1]
    promise((growth := float(row.split()[3])) < 3, f"a cell's sigma is {growth} times the global one")
