"""Holds one check to a count of instructions, which doesn't vary with the machine's load."""

import re
import subprocess
from pathlib import Path

import pytest
from lab import built

BUSES = 1500
WARM_UP_CHECKS = 8  # Those before the first that checks_bench scores.
LIVE_WARM_UP_CHECKS = 75
OBSERVABILITY_PER_BUS = 400  # Deciding it afresh for each question takes 900 in the storm.
COUNTED = ["estimation::StateEstimator::conclude(*)", "estimation::StateEstimator::remember()",
           "wire::EstimateEncoder::encode(*> const&) const"]


@pytest.mark.skipif(" avx2 " not in Path("/proc/cpuinfo").read_text(), reason="the budgets are for AVX2")
@pytest.mark.parametrize("case, budget_per_bus", [("quiet", 10_550), ("--weather", 11_000), ("storm", 15_150),
                                                  ("storm --live", 15_300)])
def test_a_check_stays_within_its_budget(tmp_path, case, budget_per_bus):
    counts = tmp_path / "counts"
    table = subprocess.run(
        ["valgrind", "--tool=callgrind", f"--callgrind-out-file={counts}",
         *(f"--toggle-collect=meridian::{name}" for name in COUNTED), built("checks_bench"), *case.split(),
         *f"--buses {BUSES} --absent 0.003 --from 6 --seconds 0.5 --recompute-every 0".split()],
        check=True, capture_output=True, text=True).stdout
    warm_up = LIVE_WARM_UP_CHECKS if "--live" in case else WARM_UP_CHECKS
    checks = warm_up + int(re.search(r" \d+/(\d+) ", table)[1])
    per_bus = int(re.search(r"^totals: (\d+)", counts.read_text(), re.MULTILINE)[1]) / checks / BUSES
    assert per_bus <= budget_per_bus, f"callgrind_annotate {counts} says where they go"
    assert per_bus > budget_per_bus * 0.6, "lower the budget, or see that COUNTED still names the whole check"
    functions = subprocess.run(
        ["callgrind_annotate", "--inclusive=yes", "--auto=no", "--threshold=100", counts],
        check=True, capture_output=True, text=True).stdout
    observing = re.search(r"^ *([\d,]+) .*solver::Observability::analyse\(", functions, re.MULTILINE)[1]
    assert int(observing.replace(",", "")) / checks / BUSES <= OBSERVABILITY_PER_BUS
