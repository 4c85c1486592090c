"""Values, and those derived from them, have no better status than what they rest on."""

import cmath
import math
from dataclasses import replace

import pytest
from circuit import LINE, TRUSTED, Circuit, chain, estimate, is_misleading, iso, tripped
from harness import meridian, wait_for, write_rows
from http_client import Api
from lab import bus_of, edit_rows, estimates, following, is_whole, promise


def records_until(site, condition, **query):
    records = site.stream(Api(site).open("live", **query))
    wait_for(lambda: any(is_whole(one) and condition(one) for one in records), "the event to show")
    return [one for one in records if is_whole(one)]


def test_no_angle_is_given_across_a_split_in_another_cell(lab):
    grid = chain(60, breakers=((30, 31), (31, 30)))
    site = lab.wired(grid, "--cells", 3).begin()

    def is_split(record):
        ends_are_trusted = all(bus["status"] in TRUSTED for bus in record["buses"])
        return ends_are_trusted and record["angles"][0]["status"] == "unobservable"

    records_until(site, lambda one: one["angles"][0]["status"] in TRUSTED, buses="1,60", angles="1,60")
    site.become(tripped(grid, (30, 31)))
    records_until(site, is_split, buses="1,60", angles="1,60")
    for buses in "all", "1,60":
        records = records_until(site, bool, buses=buses, angles="1,60")
        assert not [one["angles"] for one in records if one["angles"][0]["status"] in TRUSTED]


def test_an_unsigned_zero_makes_no_anchored_open_line(lab):
    """Only station 2 is unsigned, and only it reads the line 2-3."""
    lines = dict.fromkeys([(1, 2), (1, 3), (2, 3), (1, 4), (2, 4)], LINE)
    meters = {1: [2, 3], 2: [1, 3], 3: [1], 4: [2]}
    grid = Circuit(lines, {2: 20 + 5j, 3: 320 + 30j, 4: 60 + 5j}, {1: 1.03}, meters, (1, 3, 4))
    site = lab.wired(grid).begin()
    site.meters[2].forge = lambda station, readings: readings | {"I3": 0j}

    def is_open_between_anchors(record):
        return record["flows"][2].get("open") and all(bus["status"] == "anchored" for bus in record["buses"])

    flows = [one["flows"][2] for one in records_until(site, is_open_between_anchors, flows="true")]
    assert not [flow for flow in flows if flow.get("open") and flow["status"] in ("anchored", "checked")]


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
    assert not misleads(800 + 0j), "a second later the line is taken as closed, and its far bus is wrong"


def test_an_area_is_contested_if_its_two_cells_disagree_on_its_frequency(lab):
    few, most = {1: 2, 2: 2, 79: 3, 80: 3}, dict.fromkeys(range(3, 13), 3) | dict.fromkeys(range(69, 79), 2)
    site = lab.wired(chain(80, areas=few | most), "--cells", 2).begin()

    def statuses(record):
        return [one["status"] for one in record["frequencies"] if one["area"] > 1]

    records_until(site, lambda one: statuses(one) and set(statuses(one)) <= set(TRUSTED), buses="1,80")
    site.meters[1].claimed_hz = dict.fromkeys(few, 59.5)
    records_until(site, lambda one: statuses(one) == ["contested"] * 2, buses="1,80")


def test_commission_finds_a_reversed_current_whose_first_rows_are_marked(lab):
    grid = Circuit({(1, 2): LINE, (1, 3): LINE, (2, 3): LINE}, {2: 200 + 30j, 3: 50 + 10j}, {1: 1.03})
    readings = grid.snapshot() | {(2, "I1"): -grid.current(2, 1)}

    def finds_it(marked):
        write_rows(lab.folder / "readings.csv", [{
            "time": iso(1.8e9 + step / 60),
            "station": station,
            "channel": name,
            "magnitude": abs(value),
            "angle": math.degrees(cmath.phase(value)),
            "quality": "unlocked" * (station == 2 and step in marked)
        } for step in range(60) for (station, name), value in readings.items()])
        return meridian("commission", *grid.write(lab.folder), "--readings", lab.folder / "readings.csv",
                        check=False).returncode == 3

    assert finds_it(range(54, 60))
    assert finds_it(range(6))


def test_a_model_that_signs_a_plain_device_is_refused(lab):
    grid = chain(3, signed=(2,))
    tables = grid.write(lab.folder / "first", lambda one: {"address": f"tcp://127.0.0.1:{4711 + one}"})
    refusal = meridian("init", lab.folder / "refused", *tables, check=False)
    assert refusal.returncode and "a plain device can't sign" in refusal.stderr
    site = lab.wired().begin()
    site.run("model export", lab.folder / "next")
    edit_rows(lab.folder / "next" / "stations.csv", lambda row: {"signed": "yes"})
    refusal = meridian("model", "stage", site.folder, lab.folder / "next", "signing", check=False)
    assert refusal.returncode and "a plain device can't sign" in refusal.stderr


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


def statuses_of_the_load(site):
    return {bus_of(one, 103)["status"] for one in following(site.feed, 2) if is_whole(one)}


def trip_a_load_that_is_small_in_the_case(lab, case_mw, feeder):
    # The spurs of bus 3 make the grid too large to count as a pocket. Bus 101 is a zero injection.
    spurs = {(3, bus): LINE for bus in range(10, 80)}
    lines = {(1, 2): LINE, (1, 3): LINE, (2, 101): LINE, (101, 102): LINE, (feeder, 103): LINE} | spurs
    loads = {2: 50 + 10j, 3: 20 + 5j, 102: 40 + 8j, 103: 60 + 12j} | {bus: 1 + 0.2j for _, bus in spurs}
    meters = {1: [2, 3], 2: [1, 101] + [103] * (feeder == 2), 3: [1], 102: [101]}
    grid = Circuit(lines, loads, {1: 1.03}, meters)
    write_rows(limits := lab.folder / "limits.csv",
               [{"bus": 103, "p_min": -100, "p_max": 0, "q_min": -50, "q_max": 50}])
    case = replace(grid, loads=loads | {103: case_mw * (1 + 0.2j)}).case()
    site = lab.wired(grid, "--limits", limits, case=case).begin()
    wait_for(lambda: (seen := statuses_of_the_load(site)) and seen <= set(TRUSTED), "the load's value")
    site.become(tripped(grid, (feeder, 103)))
    wait_for(lambda: statuses_of_the_load(site) == {"unobservable"}, "the trip to be found")
    return site


@pytest.mark.parametrize("case_mw, feeder", [(0.2, 2), (1.5, 101)], ids=["metered", "unmetered"])
def test_the_trip_of_a_load_that_is_small_in_the_case_outlasts_a_change_of_model(lab, case_mw, feeder):
    site = trip_a_load_that_is_small_in_the_case(lab, case_mw, feeder)
    site.stage("next", lambda model: edit_rows(model / "channels.csv", lambda row: {"sigma": 0.0011}))
    site.change_model("model activate", "next")
    assert wait_for(lambda: statuses_of_the_load(site), "estimates").isdisjoint(TRUSTED)
    site.meters[102].forge = lambda station, readings: readings | (
        {"I101": complex(math.nan, math.nan)} if station == 102 else {})
    assert wait_for(lambda: statuses_of_the_load(site), "estimates").isdisjoint(TRUSTED)


def test_the_trip_of_an_unmetered_load_outlasts_a_gap_in_a_current_beside_it(lab):
    site = trip_a_load_that_is_small_in_the_case(lab, 1.5, 101)
    factors = {"V": 1.001, "I101": 1}  # An ordinary error, without which the voltages alone would tell.
    site.meters[102].forge = lambda station, readings: {
        label: value * (factors[label] if station == 102 else 1) for label, value in readings.items()}
    site.stage("next", lambda model: edit_rows(model / "channels.csv", lambda row: {"sigma": 0.0011}))
    site.change_model("model activate", "next")
    following(site.feed, 6)  # Until the new solvers go by their own watch.
    assert wait_for(lambda: statuses_of_the_load(site), "estimates").isdisjoint(TRUSTED)
    for factor in float("nan"), 1:
        factors["I101"] = factor
        following(site.feed, 1)
    seen = wait_for(lambda: statuses_of_the_load(site), "estimates")
    promise(seen.isdisjoint(TRUSTED), f"the dead bus is {seen}")


@pytest.mark.parametrize("meanwhile", ["another model", "silence", "both"])
def test_a_doubt_that_came_from_a_neighbours_trip_ends_with_it(lab, meanwhile):
    spurs = {(3, bus): LINE for bus in range(10, 80)} | {(101, bus): LINE for bus in (102, 103, 104)}
    lines = {(1, 2): LINE / 6, (1, 3): LINE, (2, 101): LINE / 6} | spurs
    loads = {bus: 1 + 0.2j for _, bus in spurs} | {2: 10 + 2j, 3: 20 + 5j, 102: 40 + 8j, 104: 40 + 8j}
    meters = {1: [2, 3], 2: [1, 101], 3: [1], 101: [2, 102, 104]}
    grid, case = (Circuit(lines, loads | {103: mw * (1 + 0.2j)}, {1: 1.03}, meters) for mw in (0.05, 3))
    site = lab.wired(grid, apart=[101], case=case.case()).begin()
    site.become(tripped(grid, (101, 102)))
    wait_for(lambda: "unobservable" in statuses_of_the_load(site), "the spur beside it to be doubted")
    site.meters[101].silent = meanwhile != "another model"
    if meanwhile != "silence":
        site.stage("next", lambda model: edit_rows(model / "channels.csv", lambda row: {"sigma": 0.0011}))
        site.change_model("model activate", "next")
    following(site.feed, 7 if meanwhile == "silence" else 2)
    site.become(grid)
    site.meters[101].silent = False
    wait_for(lambda: (seen := statuses_of_the_load(site)) and "unobservable" not in seen, "its value")
