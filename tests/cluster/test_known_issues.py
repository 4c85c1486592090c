"""The README's known issues and the tests that are expected to fail name each other."""

import re

from harness import ROOT


def test_each_known_issue_has_its_test_and_each_test_its_line():
    section = (ROOT / "README.md").read_text().split("\n## Known issues\n")[1].split("\n## ")[0]
    written = [name for file in (ROOT / "tests" / "known").glob("test_known_*.py")
               for name in re.findall(r"(?m)^def (test_\w+)", file.read_text())]
    assert len(written) == len(set(written))
    assert set(re.findall(r"`(test_\w+)`", section)) == set(written)
