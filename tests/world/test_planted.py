"""Each planted bug still fits the source, so that planted/run can look for it."""

import subprocess
from pathlib import Path

import pytest

HERE = Path(__file__).parent


@pytest.mark.parametrize("bug", sorted(HERE.glob("planted/*.patch")), ids=lambda path: path.stem)
def test_a_planted_bug_applies(bug):
    subprocess.run(["patch", "-p1", "--dry-run", "--force", "--input", bug], cwd=HERE.parents[1], check=True)
