"""Statuses and bounds claim only what readings show."""

import time
from dataclasses import replace

import pytest
from circuit import LINE, TRUSTED, Circuit, chain, error_of, estimate, is_misleading, polar, tripped
from harness import wait_for, write_rows
from http_client import Api
from lab import bus_of, edit_rows, estimates, following, is_whole, lacks_a_station, promise, time_of


@pytest.mark.parametrize("signed", [(), (1, 4)], ids=["unsigned", "signed"])
def test_no_angle_is_trusted_across_a_line_with_no_meter_that_has_tripped(lab, signed):
    grid = Circuit({(1, 2): LINE, (2, 3): LINE, (3, 4): LINE}, {2: 20 + 5j, 3: 30 + 5j}, {1: 1.03, 4: 1.03},
                   {1: [2], 4: [3]}, signed)
    site = lab.wired(grid, apart=[] if signed else [4]).begin()
    records = site.stream(Api(site).open("live", angles="1,4"))
    site.become(tripped(grid, (2, 3)))
    start = time.time()
    site.meters[1].turn = lambda seconds: polar(1, seconds - start)  # Exact readings would seem frozen.
    site.meters[4].turn = lambda seconds: polar(1, 5 * (seconds - start))  # A slip of 0.01 Hz.
    wait_for(lambda: estimates(records, start + 3), "estimates")
    [angle] = estimates(records, start + 3)[0]["angles"]
    promise(angle["status"] not in TRUSTED, f"3 s after the split the angle is {angle}")


def test_a_reversed_current_that_nothing_checks_leaves_no_trusted_bus_wrong(lab):
    grid = Circuit({(1, 2): 5 * LINE}, {2: 20 + 5j}, {1: 1.03}, {1: [2]})
    readings = grid.snapshot() | {(1, "I2"): -grid.current(1, 2)}
    states, _ = estimate(lab.folder, grid.write(lab.folder), [readings] * 60)[-1]
    promise(not is_misleading(states[2], grid.voltage[2]), f"it is published as {states[2]}")


@pytest.mark.parametrize("signed", [(), (1,)], ids=["unsigned", "signed"])
def test_a_row_that_names_one_phase_is_flagged_and_gives_no_bound(lab, signed):
    site = lab.wired(chain(3, meters={1: [2]}, signed=signed))
    edit_rows(site.folder / "channels.csv", lambda row: {"channel": "VA"} if row["channel"] == "V" else {})
    phases = {"VA": polar(1.04, 0), "VB": polar(0.98, -120), "VC": polar(0.98, 120)}  # 2% negative sequence.
    site.meters[1].forge = lambda station, readings: {
        "I2": readings["I2"], **{label: readings["V"] * turn for label, turn in phases.items()}}
    record = site.begin().feed.next()
    assert [(one["channel"], one["reason"]) for one in record["measurements"]] == [("VA", "one phase")]
    assert bus_of(record, 1)["status"] == "contested" and "bound" not in bus_of(record, 1)


def test_a_bus_that_is_empty_in_the_case_carries_a_bound_only_once_it_is_confirmed(lab):
    case = Circuit({(1, 2): LINE, (2, 3): 4 * LINE}, {3: 20 + 5j}, {1: 1.03}, {1: [2]}, signed=(1,))
    loaded = replace(case, loads=case.loads | {2: 40 + 10j})

    def last_bus(grid, bus, reach):
        write_rows(limits := lab.folder / "limits.csv",
                   [{"bus": bus, "p_min": -reach, "p_max": 0, "q_min": -reach, "q_max": 0}])
        tables = [*case.write(lab.folder), "--limits", limits]
        return estimate(lab.folder, tables, [grid.snapshot()] * 70)[-1][0][3]

    assert last_bus(loaded, bus=3, reach=100)["bound"] == ""
    assert last_bus(loaded, bus=2, reach=50)["status"] == "unobservable"
    assert last_bus(case, bus=2, reach=0)["status"] == "anchored"


def test_a_lone_timestamp_anchors_a_spur_only_if_the_grid_is_declared_steady(lab):
    grid = Circuit({(1, 2): LINE}, {2: 20 + 5j}, {1: 1.03}, {1: [2]}, signed=(1,))
    for options, status in ([], "unchecked"), (["--steady"], "anchored"):
        [(states, _)] = estimate(lab.folder, [*grid.write(lab.folder), *options], [grid.snapshot()])
        assert (states[1]["status"], states[2]["status"]) == ("anchored", status)


def test_a_signed_station_that_freezes_breaks_no_bound(lab):
    grid = chain(8, meters={1: [2], 4: [3, 5], 6: [5, 7], 8: [7]}, signed=(1,))
    site = lab.wired(grid, rate=60)
    for meter in site.meters.values():
        meter.hz = 60.02
    complete = site.begin().feed.next(lambda one: is_whole(one) and not lacks_a_station(one))
    assert bus_of(complete, 1)["status"] == "anchored"
    following(site.feed, 2)
    turn, start = site.meters[1].turn, time.time() + 0.5
    site.meters[1].turn = lambda seconds: turn(min(seconds, start))
    records = estimates(following(site.feed, 3))
    for record in records:
        bus = bus_of(record, 1)
        assert error_of(bus, grid.voltage[1] * turn(time_of(record))) <= bus.get("bound", 0), bus
    last = [record for record in records if not lacks_a_station(record)][-1]
    assert time_of(last) > start + 1
    assert (1, "frozen value") in [(one.get("station"), one["reason"]) for one in last["measurements"]]
