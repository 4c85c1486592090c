"""A named signal stays right, or has no value, when the grid is switched."""

import pytest
from asking import await_estimate, report, running, scada_api
from circuit import LINE, chain, tripped
from harness import wait_for, write_rows
from http_client import Api

from .test_slow_and_switched_events import coupled


def define(site, *rows):
    columns = "name", "kind", "bus", "to_bus"
    write_rows(site.logs / "signals.csv", [dict(zip(columns, row)) for row in rows])
    site.run("signals", site.logs / "signals.csv")
    wait_for(lambda: Api(site).get("signals")["signals"], "the gateway to have them")


def await_values(site, **wanted):
    """None stands for no value."""
    def has_them(record):
        return {one["name"]: one.get("value") for one in record["signals"]} == pytest.approx(wanted, abs=1)

    await_estimate(site, has_them, signals="all")


def injection_mw(grid, bus):
    current = sum(grid.current(bus, far) for far in grid.neighbours(bus))
    return 100 * (grid.voltage[bus] * current.conjugate()).real


def test_an_open_branch_counts_for_nothing_and_no_angle_crosses_it(lab):
    grid = chain(4)
    site = running(lab, grid)
    define(site, ("plant", "injection", 1, ""), ("load", "injection", 2, ""), ("ends", "angle", 1, 4))
    await_values(site, plant=injection_mw(grid, 1), load=injection_mw(grid, 2), ends=0)
    site.become(after := tripped(grid, (1, 2)))
    site.run("switch", 1, 2, "open")
    await_values(site, plant=0, load=injection_mw(after, 2), ends=None)


def test_an_injection_has_no_value_behind_a_closed_coupler(lab):
    grid = coupled(lines={(2, 4): LINE / 2},
                   meters={1: [2, 3], 2: [1, 3, 4], 3: [1, 2], 4: [2, 5], 5: [4], 103: []})
    site = running(lab, apart := tripped(grid, (3, 103)))
    define(site, ("bar", "injection", 3, ""), ("other", "injection", 2, ""))
    await_values(site, bar=injection_mw(apart, 3), other=injection_mw(apart, 2))
    site.become(grid)
    report(scada_api(site), {"id": "C3", "closed": True})
    await_values(site, bar=None, other=injection_mw(grid, 2))
