"""A slip in partners.csv is named by its line."""

import pytest
from harness import write_rows


@pytest.mark.parametrize("slip", [{"rate": 1000}, {"wait_ms": 0}], ids=["rate", "wait"])
def test_a_bad_cell_after_a_partners_buses_crashes_nothing(lab, slip):
    site = lab.simulated()
    row = {"partner": "east", "host": "127.0.0.1", "port": 7170, "buses": "5 6"}
    write_rows(site.folder / "partners.csv", [row | slip])
    refused = site.run("forward", "--partner", "east", check=False)
    assert refused.returncode == 1 and "partners.csv:2" in refused.stderr
