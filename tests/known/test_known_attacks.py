"""Open bugs that let false readings leave buses wrong or dark."""

from circuit import LINE, Circuit, error_of, estimate
from estimates.test_large_grids import benchmark
from harness import ROOT
from lab import promise


def test_an_estimator_that_starts_during_an_attack_trusts_no_moved_bus(lab):
    row = benchmark("bend_bench --buses 1000 --seed 1 --seeds 20 --at 8 storm")[-1]
    trusted = float(row.split("|")[4].partition("%")[0])
    promise(not trusted, f"{trusted}% of the moved buses stay trusted")


def test_a_bus_split_during_an_attack_darkens_no_bus_needlessly(lab):
    attack = (ROOT / "scenarios/smooth-bend.toml").read_text()

    def most_darkened(scenario):
        (file := lab.folder / "attack.toml").write_text(scenario)
        rows = map(str.split, benchmark(
            f"checks_bench {file} --buses 300 --substations --seeds 20 --from 4.1 --seconds 0.8"))
        return max(float(row[8]) for row in rows if row[1:2] == ["attack"])

    usual = most_darkened(attack)
    dark = most_darkened(attack + '[[event]]\nwhat = "bus-split"\nat_s = 4\n')
    promise(dark <= usual + 3, f"{dark} buses that honest stations show are dark, and {usual} with no split")


def test_a_bad_signed_sensor_is_not_believed_after_its_opponents_long_silence(lab):
    grid = Circuit({(bus, bus + 1): LINE for bus in range(1, 5)}, {2: 10 + 1j, 4: 10 + 1j, 5: 20 + 2j},
                   {1: 1.04}, {1: [2], 2: [1, 3], 5: [4]}, signed=(5,))
    bad = {(5, "V"): 0.9 * grid.voltage[5]}
    results = estimate(lab.folder, grid.write(lab.folder),
                       [grid.snapshot() | bad] * 120 + [grid.snapshot(absent=[2]) | bad] * 60 * 90)
    assert results[600][0][5]["status"] == "contested"
    state = results[-1][0][5]
    promise(error_of(state, grid.voltage[5]) <= float(state["bound"] or "inf"), state)
