"""Open bugs that publish a wrong value under a trusted status, or throw honest data out."""

import time
from dataclasses import replace

from circuit import LINE, Circuit, chain, error_of, estimate, is_misleading, polar
from harness import read_rows, wait_for
from http_client import Api
from lab import bus_of, estimates, following, is_whole, promise

TRUSTED = "anchored", "checked", "unchecked"
TRIANGLE = {(1, 2): LINE, (1, 3): LINE, (2, 3): LINE}
TOWNS = {2: 150 + 30j, 3: 90 + 20j}
FROM_THE_TRIANGLE = {1: [2, 3], 2: [1, 3], 3: [1, 2, 4]}


def tripped(circuit, *lines, **more):
    return replace(circuit, opened=frozenset(lines), **more)


def after_event(lab, model, before, after, absent=(), case=None):
    """The states half a second after the grid has gone from one circuit to another."""
    snapshots = [before.snapshot(absent)] * 120 + [after.snapshot(absent)] * 30
    results = estimate(lab.folder, model.write(lab.folder, case=case), snapshots)
    assert not any(is_misleading(row, before.voltage[bus]) for bus, row in results[119][0].items())
    return results[-1][0]


def promise_no_misleading_bus(states, truth):
    wrong = [f"bus {bus} is {row['status']} and {error_of(row, truth.voltage[bus]):.3f} pu off"
             for bus, row in states.items() if is_misleading(row, truth.voltage[bus])]
    promise(not wrong, "; ".join(wrong))


def test_the_trip_of_a_plants_metered_line_leaves_no_bus_wrong(lab):
    rest = chain(70)
    lines = rest.lines | {(1, 80): LINE, (80, 81): LINE, (81, 82): LINE / 3}
    grid = Circuit(lines, rest.loads | {80: 300 + 30j}, rest.plants | {82: polar(1.05, 15)},
                   rest.meters | {81: [80, 82], 82: [81]})
    after = tripped(grid, (80, 81))
    promise_no_misleading_bus(after_event(lab, grid, grid, after), after)


def test_the_trip_of_a_plant_that_is_idle_in_the_case_is_seen(lab):
    idle = Circuit(TRIANGLE | {(3, 4): LINE}, TOWNS, {1: 1.03}, FROM_THE_TRIANGLE, signed=(1,))
    model = replace(idle, plants={1: 1.03, 4: idle.voltage[4]})
    today = replace(idle, plants={1: 1.03, 4: polar(1.03, 2.5)})
    after = tripped(idle, (3, 4))
    promise_no_misleading_bus(after_event(lab, model, today, after), after)


def test_a_dead_substations_zeros_are_not_given_to_the_live_bus_beside_it(lab):
    grid = Circuit(TRIANGLE | {(3, 4): LINE, (4, 5): LINE}, TOWNS | {4: 40 + 5j, 5: 0.1 + 0j}, {1: 1.03},
                   {1: [2, 3], 2: [1, 3], 5: [4]})
    after = tripped(grid, (4, 5))
    promise_no_misleading_bus(after_event(lab, grid, grid, after), after)


def test_a_dead_spur_is_within_its_loose_bound(lab):
    grid = Circuit(TRIANGLE | {(3, 4): LINE}, TOWNS | {4: 0.1 + 0j}, {1: 1.03}, FROM_THE_TRIANGLE, (1,))
    spur = after_event(lab, grid, grid, tripped(grid, (3, 4)))[4]
    limit = float(spur["bound"] or spur["loose_bound"] or "inf")
    promise(
        error_of(spur, 0) <= limit, f"the dead bus is {spur['status']} at {spur['vm']} pu, within {limit}")


def test_a_bus_with_a_running_plant_is_not_called_dead(lab):
    grid = Circuit(TRIANGLE | {(3, 4): LINE}, TOWNS | {4: 50 + 10j}, {1: 1.03}, FROM_THE_TRIANGLE,
                   breakers=((3, 4),))
    site = lab.wired(grid, case=grid.case(stopped=[4])).begin()
    site.become(tripped(grid, (3, 4), plants={1: 1.03, 4: 1.0}))
    last = estimates(following(site.feed, 2))[-1]
    promise(not bus_of(last, 4).get("dead"), "bus 4 is at 1 pu, and is published as dead")


def test_a_frozen_reading_stays_flagged_in_corrections(lab):
    grid = Circuit(TRIANGLE | {(3, 4): LINE}, TOWNS | {4: 30 + 5j}, {1: 1.03}, {1: [2, 3], 2: [1, 3], 4: []})
    site = lab.wired(grid, apart=[2, 4], rate=30)
    for meter in site.meters.values():
        meter.hz = 60.05
    site.begin()
    site.meters[4].forge = lambda station, readings: {"V": grid.voltage[4]}
    site.feed.next(lambda one: bus_of(one, 4)["status"] == "contested", "the reading to be flagged")
    late = site.meters[2]
    late.silent, first = True, int(time.time() * 30) + 2
    time.sleep(0.5)
    late.extra, late.silent = [late.measure(first + step) for step in range(5)], False
    correction = site.feed.next(lambda one: one["version"] > 1, "a correction")
    status = bus_of(correction, 4)["status"]
    promise(status not in TRUSTED, f"the first version has the bus contested, and the correction {status}")


def behind_a_breaker(length=4):
    """Only a breaker bit tells whether bus 102 hangs on 101, or on the weak line from the sagging 103."""
    base = chain(length)
    spur = {(1, 101): LINE, (101, 102): LINE, (101, 103): LINE / 3, (102, 103): 13 * LINE}
    return Circuit(base.lines | spur, base.loads | {102: 25 + 5j, 103: 280 + 30j}, base.plants,
                   {**base.meters, 1: [2, 101], 101: [], 103: []}, breakers=((101, 102),))


def test_the_copy_that_is_settled_for_keeps_its_breaker_bit(lab):
    grid = behind_a_breaker()
    site = lab.wired(grid, pushing=[101])
    liar = lab.meter(grid, [101], site.rate, push=True)
    liar.forge = lambda station, readings: {"V": readings["V"] * polar(1, 5)}
    liar.push_to = [site.meters[101].push_to.pop()]
    site.begin().become(after := tripped(grid, (101, 102)))
    last = estimates(following(site.feed, 2))[-1]
    promise_no_misleading_bus({102: bus_of(last, 102)}, after)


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
    grid = Circuit(TRIANGLE, {2: 20 + 5j, 3: 320 + 30j}, {1: 1.03}, {1: [2, 3], 2: [1, 3]}, signed=(1,))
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
