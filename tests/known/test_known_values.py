"""Open bugs that publish a wrong value under a trusted status, or throw honest data out."""

import time
from dataclasses import replace

from circuit import LINE, Circuit, chain, estimate, is_misleading
from harness import wait_for
from http_client import Api
from lab import estimates, is_whole, promise

TRUSTED = "anchored", "checked", "unchecked"
TRIANGLE = {(1, 2): LINE, (1, 3): LINE, (2, 3): LINE}


def tripped(circuit, *lines, **more):
    return replace(circuit, opened=frozenset(lines), **more)


def behind_a_breaker(length=4):
    """Only a breaker bit tells whether bus 102 hangs on 101, or on the weak line from the sagging 103."""
    base = chain(length)
    spur = {(1, 101): LINE, (101, 102): LINE, (101, 103): LINE / 3, (102, 103): 13 * LINE}
    return Circuit(base.lines | spur, base.loads | {102: 25 + 5j, 103: 280 + 30j}, base.plants,
                   {**base.meters, 1: [2, 101], 101: [], 103: []}, breakers=((101, 102),))


def last_over_http(site, **query):
    time.sleep(1)
    records = site.stream(Api(site).open("live", **query))
    return wait_for(lambda: [one for one in records[5:] if is_whole(one)], "an estimate")[-1]


def test_no_angle_is_given_across_a_split_in_another_cell(lab):
    grid = chain(60, breakers=((30, 31), (31, 30)))
    site = lab.wired(grid, "--cells", 3).begin()
    site.become(tripped(grid, (30, 31)))
    assert last_over_http(site, buses="all", angles="1,60")["angles"][0]["status"] == "unobservable"
    angle = last_over_http(site, buses="1,60", angles="1,60")["angles"][0]
    promise(angle["status"] not in TRUSTED, f"between two islands it gives {angle}")


def test_an_unsigned_zero_makes_no_anchored_open_line(lab):
    grid = Circuit(TRIANGLE, {2: 20 + 5j, 3: 320 + 30j}, {1: 1.03}, {1: [2, 3], 2: [1, 3], 3: [1]}, (1, 3))
    site = lab.wired(grid).begin()
    site.meters[2].forge = lambda station, readings: readings | {"I3": 0j}
    flow = last_over_http(site, flows="true")["flows"][2]
    promise(not flow.get("open") or flow["status"] not in TRUSTED[:2], f"a line with 100 MW is {flow}")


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


def test_a_trip_after_a_short_circuit_leaves_no_trusted_bus_wrong(lab):
    """The fault is on the line 2-3, and takes most of the current that came to its only meter."""
    feeder = {(1, 2): LINE / 3, (1, 3): 3 * LINE}
    grid = Circuit(feeder | {(2, 3): LINE}, {2: 20 + 5j, 3: 300 + 30j}, {1: 1.03}, {1: [3], 3: [1, 2]})
    after = tripped(grid, (2, 3))

    def misleads(fault_mw):
        lines = feeder | {(2, 9): LINE / 2, (9, 3): LINE / 2}
        faulted = Circuit(lines, grid.loads | {9: fault_mw}, grid.plants, {1: [3], 3: [1, 9]})
        during = {(one, name.replace("9", "2")): value for (one, name), value in faulted.snapshot().items()}
        snapshots = [grid.snapshot()] * 120 + [during] * 4 + [after.snapshot()] * 60
        states, _ = estimate(lab.folder, grid.write(lab.folder), snapshots)[-1]
        return is_misleading(states[2], after.voltage[2])

    assert not misleads(0j)
    promise(not misleads(800 + 0j), "a second later the line is taken as closed, and its far bus is wrong")
