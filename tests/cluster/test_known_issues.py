"""The known issues and the tests that are expected to fail name each other."""

import re

from harness import ROOT


def test_each_known_issue_has_its_test_and_each_test_its_line():
    pages = "\n".join((ROOT / page).read_text() for page in ("README.md", "docs/known-issues.md"))
    written = [name for file in (ROOT / "tests" / "known").glob("test_known_*.py")
               for name in re.findall(r"(?m)^def (test_\w+)", file.read_text())]
    assert len(written) == len(set(written))
    assert sorted(re.findall(r"`(test_\w+)`", pages)) == sorted(written)


def test_each_disabled_unit_test_is_run_as_a_known_issue():
    disabled = {name for file in (ROOT / "tests").glob("*/*.cpp")
                for name in re.findall(r"\bDISABLED_(\w+)", file.read_text())}
    runner = (ROOT / "tests" / "known" / "test_known_units.py").read_text()
    assert disabled == set(re.findall(r'unit\(lab, "\w+",\s+"(\w+)"', runner))
