"""Open bugs in the operator's procedures."""

import math

from circuit import chain, iso
from harness import meridian, read_rows, wait_for, write_rows
from lab import promise, soon


def test_commission_confirms_its_own_table_on_an_export_with_corrections(lab):
    grid, first, second = chain(6), lab.folder / "first.csv", lab.folder / "second.csv"
    tables = grid.write(lab.folder)
    write_rows(lab.folder / "readings.csv", [
        {"time": iso(1.8e9), "station": station, "channel": name, "magnitude": abs(value), "corrected": "yes",
         "angle": math.degrees(math.atan2(value.imag, value.real)) + 120 * ((station, name) == (3, "V"))}
        for (station, name), value in grid.snapshot().items()])
    options = "commission", *tables[:4], "--readings", lab.folder / "readings.csv"
    assert meridian(*options, "--channels", tables[5], "--out", first, check=False).returncode == 3
    again = meridian(*options, "--channels", first, "--out", second, check=False)
    promise(not again.returncode or read_rows(first) == read_rows(second), "it applies its remedy twice")


def test_two_machines_can_be_lost_while_a_sixth_store_is_still_to_start(lab):
    site = lab.wired().begin()
    site.run("roster add", "store")
    site.kill("store-2", "store-3")
    wait_for(lambda: site.run("drain", "concentrator-3", check=False).returncode == 0, "a plain change")
    promise(soon(lambda: site.run("roster add", "gateway", check=False).returncode == 0, 3),
            "changes of the roster are refused")
