"""Open bugs that let false readings leave buses wrong or dark."""

from estimates.test_large_grids import benchmark
from harness import ROOT
from lab import promise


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
