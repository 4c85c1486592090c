"""Open bugs of the estimate that take a grid of a thousand buses, worked on in one process."""

import re

import pytest
from lab import promise
from estimates.test_large_grids import benchmark


def test_estimates_stay_usable_through_a_real_event(lab):
    totals = benchmark("checks_bench island --from 2 --seconds 0.2 --seeds 8 --buses 1000")
    unusable = totals[-1].split()[2]
    promise(unusable.startswith("0/"), f"{unusable} estimates are unusable")


def test_a_slow_bend_leaves_at_most_2_percent_of_its_buses_trusted(lab):
    row = benchmark("bend_bench --seed 501 --seeds 2 --at 28 --buses 1500 slow-bend")[-1]
    trusted = float(row.split("|")[4].partition("%")[0])
    promise(trusted <= 2, f"{trusted}% of the moved buses stay trusted")


@pytest.mark.xfail(strict=True, reason="see docs/known-issues.md")
def test_a_bend_behind_an_unmetered_tap_changer_is_found(lab):
    """Three bent stations are behind a silent one's transformer. With fixed taps, no bus is wrong."""
    row = benchmark("checks_bench storm --still --seed 4 --from 3.9 --seconds 0.6")[-1]
    wrong = float(row.split()[12])
    promise(wrong == 0, f"{wrong} unchecked buses are wrong at each timestamp")


@pytest.mark.parametrize("attack", [
    "storm --buses 200 --seed 21 --seeds 2 --from 2.9 --seconds 2.4",
    "gaps-and-bent --buses 3000 --seed 10 --from 4 --seconds 0.15",
    "all-unsigned-forged --still --buses 1000 --seeds 8 --from 4 --seconds 0.3",
], ids=lambda attack: attack.split()[0])
def test_estimates_stay_usable_under_attack(lab, attack):
    unusable = re.search(r"\d+/\d+", benchmark(f"checks_bench {attack}")[-1])[0]
    promise(unusable.startswith("0/"), f"{unusable} estimates are unusable")


def test_a_cells_sigmas_are_near_the_global_estimates(lab):
    row = benchmark("cells_bench --buses 3000 --cells 6 --seed 1 --seconds 0.1 smooth-bend")[-1]
    promise((growth := float(row.split()[3])) < 3, f"a cell's sigma is {growth} times the global one")
