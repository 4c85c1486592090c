"""Open bugs that publish a wrong value under a trusted status, or throw honest data out."""

import time
from dataclasses import replace

from circuit import LINE, Circuit, chain
from harness import wait_for
from http_client import Api
from lab import estimates, is_whole, promise

TRUSTED = "anchored", "checked", "unchecked"


def tripped(circuit, *lines, **more):
    return replace(circuit, opened=frozenset(lines), **more)


def behind_a_breaker(length=4):
    """Only a breaker bit tells whether bus 102 hangs on 101, or on the weak line from the sagging 103."""
    base = chain(length)
    spur = {(1, 101): LINE, (101, 102): LINE, (101, 103): LINE / 3, (102, 103): 13 * LINE}
    return Circuit(base.lines | spur, base.loads | {102: 25 + 5j, 103: 280 + 30j}, base.plants,
                   {**base.meters, 1: [2, 101], 101: [], 103: []}, breakers=((101, 102),))


def test_rounding_moves_no_flow_on_a_bus_tie_by_1_mva(lab):
    grid = Circuit({(1, 2): LINE, (2, 3): 1e-5j}, {2: 20 + 5j, 3: 30 + 5j}, {1: 1.03})
    site = lab.wired(grid, rate=60)
    site.meters[1].hz = 60.3
    records = site.begin().stream(Api(site).open("live", flows="true"))
    wait_for(lambda: len(records) > 240, "estimates")
    truth = 100 * grid.voltage[2] * grid.current(2, 3).conjugate()
    flows = [one["flows"][1] for one in estimates(records)]
    worst = max(abs(complex(flow["mw"], flow["mvar"]) - truth) for flow in flows if "mw" in flow)
    promise(worst < 1, f"from exact readings, a flow is {worst:.1f} MVA off")


def test_an_area_in_two_cells_has_the_frequency_of_most_of_its_stations(lab):
    few, most = {1: 2, 2: 2, 79: 3, 80: 3}, dict.fromkeys(range(3, 13), 3) | dict.fromkeys(range(69, 79), 2)
    site = lab.wired(chain(80, areas=few | most), "--cells", 2).begin()
    site.meters[1].claimed_hz = dict.fromkeys(few, 59.5)
    time.sleep(1)
    wrong = [one for one in site.feed.next(is_whole)["frequencies"]
             if one["status"] in TRUSTED and abs(one["hz"] - 60) > 0.1]
    promise(not wrong, f"ten of its twelve stations say 60 Hz, and it is {wrong}")
