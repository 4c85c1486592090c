"""Open bugs that let a forgery leave trusted buses wrong."""

from estimates.test_large_grids import benchmark
from lab import promise


def test_an_estimator_that_starts_during_an_attack_trusts_no_moved_bus(lab):
    row = benchmark("bend_bench --buses 1000 --seed 1 --seeds 30 --at 8 bend-during-swing")[-1]
    trusted = float(row.split("|")[4].partition("%")[0])
    promise(not trusted, f"{trusted}% of the moved buses stay trusted")
