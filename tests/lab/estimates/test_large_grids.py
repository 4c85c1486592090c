"""What the estimate must get right on a grid of a thousand buses, worked on in one process."""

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
    assert lost <= 5, f"{lost} buses go dark that have a value when those stations are absent"


def test_a_generators_trip_gets_no_closed_branch_named_open(lab):
    grid = Generated(lab, 1000)
    calm = grid.readings()
    trips = [one for plant in grid.plants[::3] for one in (calm, calm, grid.readings(stopped=plant))]
    named = [one["channel"] for _, findings in estimate(lab.folder, grid.tables, trips, run=3)
             for one in findings if one["reason"] == "branch open" and not one["station"]]
    assert not named, f"no branch opened, and {named} are named open"


def test_estimates_stay_usable_while_taps_move(lab):
    totals = benchmark("checks_bench tap-moves --from 2 --seconds 0.2 --seeds 24 --buses 1000")
    unusable = totals[-1].split()[2]
    assert unusable.startswith("0/"), f"{unusable} estimates are unusable"


def benchmark(command):
    """The rows of its table, without the sentences round them."""
    program, *arguments = command.split()
    lines = subprocess.check_output([built(program), *arguments], text=True).splitlines()
    return [line for line in lines if not line.endswith(".")]


def test_a_storm_leaves_no_bus_outside_its_bound_or_loose_bound(lab):
    """A lone liar reads as a changed load, so an unchecked bus may be wrong."""
    rows = benchmark(
        "checks_bench storm --from 2.9 --seconds 2.4 --seed 501 --seeds 3 --single-bus --buses 2000")
    [totals] = [row.split() for row in rows if row.startswith("all storm")]
    anchored, checked, _, _, _, outside = map(float, totals[10:16])
    assert anchored == checked == outside == 0


def test_no_moved_tap_goes_unnamed(lab):
    [row] = [
        line for line in benchmark("fault_sweep --buses 300 --seed 11 --only 1.25") if line.startswith("tap")
    ]
    missed = int(row.split("|")[1].split()[-1])
    promise(not missed, f"{missed} moves of 1.25% leave a trace, and are not named")


def test_no_moved_tap_leaves_a_bus_wrong(lab):
    rows = benchmark("fault_sweep --buses 300 --seed 11 --only 1.25")
    [row] = [row for row in rows if row.startswith("tap")]
    assert set(row.split("|")[2].split()) == {"0"}


def test_an_unreported_trip_moves_no_trusted_bus_further_than_noise_can_hide(lab):
    """That is five sigmas of the difference between two voltage readings."""
    rows = benchmark("fault_sweep --buses 300 --seed 2 --only unreported --verbose")
    anchored, contested, checked, unchecked, _ = map(int, rows[-1].split("|")[2].split())
    assert anchored == contested == checked == 0 and unchecked <= 1
    assert all(float(error) < 0.016 for error in re.findall(r" off (\S+)", "\n".join(rows)))


@pytest.mark.parametrize("grid", ["--seed 2 --still", "--seed 201"])
def test_an_unreported_trip_leaves_no_trusted_bus_wrong(lab, grid):
    row = benchmark(f"fault_sweep --buses 300 {grid} --only unreported")[-1]
    anchored, _, checked, unchecked, _ = map(int, row.split("|")[2].split())
    assert anchored + checked + unchecked == 0


def test_a_slow_bend_leaves_at_most_2_percent_of_its_buses_trusted(lab):
    row = benchmark("bend_bench --seed 501 --seeds 2 --at 28 --buses 1500 slow-bend")[-1]
    trusted = float(row.split("|")[4].partition("%")[0])
    assert trusted <= 2, f"{trusted}% of the moved buses stay trusted"


def test_a_bend_behind_an_unmetered_tap_changer_is_found(lab):
    """Three bent stations are behind a silent one's transformer. With fixed taps, no bus is wrong."""
    row = benchmark("checks_bench storm --still --seed 4 --from 3.9 --seconds 0.6")[-1]
    wrong = float(row.split()[12])
    assert wrong == 0, f"{wrong} unchecked buses are wrong at each timestamp"


def test_sigmas_cover_a_bend_among_wide_gaps_and_one_by_all_stations(lab):
    for attack in ("gaps-and-bent --buses 3000 --seed 10",
                   "all-unsigned-forged --still --buses 1000 --seeds 8"):
        row = benchmark(f"checks_bench {attack} --from 4 --seconds 0.15")[-1]
        assert float(row.split()[12]) == 0, attack


def tap_flows(arguments):
    """Those with a trusted status, and how many of them are wrong."""
    run = subprocess.run([built("checks_bench"), *arguments.split()], capture_output=True, text=True)
    return map(int, re.search(r"Of (\d+) flows through moving taps, (\d+) were", run.stderr).groups())


def test_no_flow_of_a_tap_changer_is_withheld_as_forged_in_calm(lab):
    flows, wrong = tap_flows("--buses 3000 --seconds 0.1")
    assert flows >= 285 and wrong == 0


def test_no_forged_flow_of_a_tap_changer_has_a_trusted_status(lab):
    flows, wrong = tap_flows(
        "storm --buses 5000 --seed 103 --from 4 --seconds 0.5 --every 5 --recompute-every 1")
    assert flows > 2000 and wrong == 0


def test_values_follow_from_the_findings_while_many_concentrators_are_late():
    """Chains of zero injections then reach far into the gaps, and signed values stand in at their edges."""
    options = "storm --buses 3000 --seed 31 --seeds 3 --from 6 --seconds 1.2 --late-concentrators 0.4"
    run = subprocess.run([built("checks_bench"), *options.split(), "--recompute-every", "1"],
                         check=True, capture_output=True, text=True)
    assert "findings, 0 differed" in run.stderr


def test_a_start_during_a_bend_leaves_no_trusted_bus_wrong_on_eight_grids(lab):
    totals = benchmark(
        "checks_bench smooth-bend --cold --from 8 --seconds 0.1 --buses 3000 --seed 5 --seeds 8")
    assert [float(wrong) for wrong in totals[-1].split()[10:13]] == [0, 0, 0]


def test_a_cells_sigmas_are_near_the_global_ones_on_one_grid(lab):
    row = benchmark("cells_bench --buses 3000 --cells 6 --seed 1 --seconds 0.1 smooth-bend")[-1]
    assert float(row.split()[3]) < 3


@pytest.mark.parametrize("grid", [
    "--seed 230 --from 4 --seconds 0.2", "--seed 319 --from 5 --seconds 4 --late-concentrators 0.1"])
def test_no_tap_changers_flow_comes_from_a_suspect_station(lab, grid):
    """In the first, zero injections pass its other currents on. In the second, its one concentrator lies."""
    flows, wrong = tap_flows(f"storm --buses 3000 {grid} --warm 1 --every 5 --recompute-every 1")
    assert flows > 300 and wrong == 0
