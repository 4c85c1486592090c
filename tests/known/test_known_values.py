"""Open bugs that publish a wrong value under a trusted status, or throw honest data out."""

import time
from dataclasses import replace

from circuit import LINE, Circuit, chain
from harness import read_rows, wait_for
from http_client import Api
from lab import estimates, following, is_whole, promise

TRUSTED = "anchored", "checked", "unchecked"
TRIANGLE = {(1, 2): LINE, (1, 3): LINE, (2, 3): LINE}
TOWNS = {2: 150 + 30j, 3: 90 + 20j}


def tripped(circuit, *lines, **more):
    return replace(circuit, opened=frozenset(lines), **more)


def behind_a_breaker(length=4):
    """Only a breaker bit tells whether bus 102 hangs on 101, or on the weak line from the sagging 103."""
    base = chain(length)
    spur = {(1, 101): LINE, (101, 102): LINE, (101, 103): LINE / 3, (102, 103): 13 * LINE}
    return Circuit(base.lines | spur, base.loads | {102: 25 + 5j, 103: 280 + 30j}, base.plants,
                   {**base.meters, 1: [2, 101], 101: [], 103: []}, breakers=((101, 102),))


def promise_true_frequency(site, area):
    given = [one for record in estimates(following(site.feed, 2)) for one in record["frequencies"]
             if one["area"] == area]
    assert given
    for one in given:
        promise(one["status"] not in TRUSTED or abs(one["hz"] - 60) < 0.1, f"at 60 Hz it publishes {one}")


def test_unsigned_stations_set_no_anchored_frequency(lab):
    site = lab.wired(Circuit(TRIANGLE, TOWNS, {1: 1.03}, signed=(1,))).begin()
    site.meters[2].claimed_hz = {2: 57.2, 3: 57.2}
    promise_true_frequency(site, 1)


def test_one_station_in_a_halo_does_not_outvote_its_area(lab):
    cut = read_rows(lab.simulated(*chain(40).write(lab.folder / "trial"), "--cells", 2).folder / "cells.csv")
    first = [int(row["bus"]) for row in cut if row["cell"] == "1"]
    area = range(max(first) + 6, 41) if 1 in first else range(min(first) - 6, 0, -1)
    meters = chain(40).meters | {1: [], 2: [3], 39: [38], 40: []}  # So that each area has an unchecked bus.
    site = lab.wired(chain(40, meters=meters, areas=dict.fromkeys(area, 2)), "--cells", 2).begin()
    site.meters[1].claimed_hz = {area[0]: 57.2}
    promise_true_frequency(site, 2)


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


def test_no_angle_is_trusted_across_an_unmetered_line_that_has_tripped(lab):
    ends = chain(6)
    grid = replace(ends, lines=ends.lines | {(3, 4): 100 * LINE}, meters=ends.meters | {3: [2], 4: [5]},
                   loads=ends.loads | {3: 150 + 30j, 4: 150 + 30j})
    site = lab.wired(grid, apart=[4, 5, 6])
    for meter in site.meters.values():
        meter.hz = 60.01  # Readings that never move would be taken for frozen.
    site.begin().become(tripped(grid, (3, 4)))
    for station in 4, 5, 6:
        site.meters[station].hz = 60.3
    time.sleep(1)
    records = site.stream(Api(site).open("live", angles="1,6"))
    time.sleep(4)
    angles = [one["angles"][0] for one in estimates(records)]
    trusted = [round(one["degrees"]) for one in angles if one["status"] in TRUSTED]
    assert angles
    promise(not trusted,
            f"between two islands, {len(trusted)} of {len(angles)} angles are trusted: {trusted}")
