"""Open bugs of the estimate that take a grid of a thousand buses, worked on in one process."""

import re

import pytest
from lab import promise
from estimates.test_large_grids import benchmark


def test_estimates_stay_usable_through_a_real_event(lab):
    totals = benchmark("checks_bench island --from 2 --seconds 0.2 --seeds 8 --buses 1000")
    unusable = totals[-1].split()[2]
    promise(unusable.startswith("0/"), f"{unusable} estimates are unusable")


@pytest.mark.parametrize("attack", [
    "storm --buses 200 --seed 21 --seeds 2 --from 2.9 --seconds 2.4",
    "gaps-and-bent --buses 3000 --seed 10 --from 4 --seconds 0.15",
    "all-unsigned-forged --still --buses 1000 --seeds 8 --from 4 --seconds 0.3",
], ids=lambda attack: attack.split()[0])
def test_estimates_stay_usable_under_attack(lab, attack):
    unusable = re.search(r"\d+/\d+", benchmark(f"checks_bench {attack}")[-1])[0]
    promise(unusable.startswith("0/"), f"{unusable} estimates are unusable")


def test_a_cells_sigmas_are_near_the_global_estimates(lab):
    row = benchmark("cells_bench --buses 3000 --cells 6 --seed 6 --seconds 0.1 smooth-bend")[-1]
    promise((growth := float(row.split()[3])) < 3, f"a cell's sigma is {growth} times the global one")
