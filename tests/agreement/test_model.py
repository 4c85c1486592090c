"""Spin finds no two decisions in models/agreement.pml, and finds them when any restart rule is taken out."""

import shutil
import subprocess
from pathlib import Path

import pytest

MODEL = Path(__file__).parents[2] / "models" / "agreement.pml"


def search(folder: Path, *definitions: str, model: Path = MODEL) -> str:
    shutil.copy(model, folder)
    command = ["spin", *(f"-D{name}" for name in definitions), "-search", "-O1", "-E", "-DSAFETY", model.name]
    return subprocess.run(command, cwd=folder, capture_output=True, text=True, check=False).stdout


def test_all_three_rules_together_allow_one_decision(tmp_path: Path) -> None:
    output = search(tmp_path)
    assert "errors: 0" in output
    assert "Search not completed" not in output and "too small" not in output


@pytest.mark.parametrize("definitions", ["WITHOUT_HORIZON", "WITHOUT_BOOT_IDS", "WITHOUT_RISING_FLOOR",
                                         "WITHOUT_WITNESS_IDS RESTARTS=2"])
def test_without_a_rule_two_values_are_decided(tmp_path: Path, definitions: str) -> None:
    assert "assertion violated (decisions<=1)" in search(tmp_path, *definitions.split())


def test_two_disks_keep_a_horizon_through_any_restarts_and_one_does_not(tmp_path: Path) -> None:
    model = MODEL.with_name("power_cut.pml")
    output = search(tmp_path, model=model)
    assert "errors: 0" in output
    assert "Search not completed" not in output and "too small" not in output
    for weaker in "DISKS=1", "READ=3":
        assert "assertion violated" in search(tmp_path, weaker, model=model)
