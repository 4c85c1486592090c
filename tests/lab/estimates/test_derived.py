"""A flow, an angle or a frequency has only the status that it has earned."""

import math
import struct
from dataclasses import fields, replace
from itertools import combinations, islice

import numpy as np
import pytest
from asking import flow_of, frequency_of, promise_estimates_lack, report, running, scada_api
from circuit import LINE, TRUSTED, Circuit, chain, edit_branches, polar, tripped
from lab import bus_of, edit_rows, estimates, following, promise
from meridian import Estimate, Site, Subscription
from meridian.pieces import with_island_section
from meridian.wire import Reader
from substations import Substations

SURE = "anchored", "checked"


def promise_frequency(site, bus, hz, area=1, statuses=TRUSTED):
    def fault(record):
        given = frequency_of(record, bus, area)
        return given.get("status") in statuses and abs(given["hz"] - hz) > 0.02 and f"{given} at {hz} Hz"

    promise_estimates_lack(site, fault)


def test_one_unsigned_station_moves_no_anchored_flow(lab):
    grid = Circuit({(1, 2): 0.0005 + 0.015j, (2, 3): LINE / 3}, {2: 300 + 30j, 3: 300 + 30j}, {1: 1.03},
                   {1: [2], 2: [], 3: [2]}, signed=(1, 2))
    site = lab.wired(grid)
    edit_branches(site.folder / "grid.m", lambda rows: [[*rows[0][:8], "1", *rows[0][9:]], rows[1]])
    truth = 100 * grid.voltage[1] * grid.current(1, 2).conjugate()
    # The unsigned station reads the transformer's other end.
    edit_rows(site.folder / "channels.csv",
              lambda row: {"bus": 2, "to_bus": 1} if (row["station"], row["kind"]) == ("3", "I") else {})
    site.meters[3].forge = lambda station, read: read | {
        "I2": grid.current(2, 1) * read["V"] / grid.voltage[3] * (1 + 0.2j)}
    for meter in site.meters.values():
        meter.hz = 60.01

    def fault(record):
        flow = flow_of(record, 1, 2)
        is_wrong = flow["status"] in SURE and abs(complex(flow["mw"], flow["mvar"]) / truth - 1) > 0.08
        return is_wrong and f"{flow} for {truth:.0f}"

    promise_estimates_lack(site.begin(), fault)


def test_an_unsigned_bit_gives_no_anchored_opening(lab):
    grid = Circuit(dict.fromkeys([(1, 2), (1, 3), (2, 3)], LINE), {2: 60 + 10j, 3: 60 + 10j}, {1: 1.03},
                   signed=(1, 2), breakers=((2, 3), (3, 2)))
    site = running(lab, grid)
    site.meters[3].forge_bits = lambda bits: dict.fromkeys(bits, False)
    promise_estimates_lack(
        site, lambda one: (flow := flow_of(one, 2, 3)).get("open") and flow["status"] in SURE and flow)


def test_one_concentrator_sets_no_checked_frequency(lab):
    grid = Circuit({ends: LINE * (1 + sum(ends) / 15) for ends in combinations(range(1, 6), 2)},
                   dict.fromkeys(range(2, 6), 40 + 10j), {1: 1.03})
    site = lab.wired(grid, apart=[4, 5], paths=1)
    edit_rows(site.folder / "stations.csv",
              lambda row: {"concentrators": f"concentrator-{max(1, int(row['station']) - 2)}"})
    site.begin().meters[1].claimed_hz = dict.fromkeys([1, 2, 3], 57.2)
    promise_frequency(site, 5, 60, statuses=SURE)


def test_dead_buses_set_no_frequency(lab):
    grid = Circuit(dict.fromkeys([(1, 2), (1, 3), (2, 3), (3, 4), (4, 5)], LINE),
                   dict.fromkeys(range(2, 6), 50 + 10j), {1: 1.03, 5: polar(1.01, -4)},
                   signed=(3, 4, 5), breakers=((3, 4), (4, 3)), areas={3: 2, 4: 2, 5: 2})
    site = running(lab, grid, hz=59.4)
    site.become(tripped(grid, (3, 4), plants={1: 1.03}))
    for station in 4, 5:
        site.meters[station].claimed_hz[station] = 60
    promise_frequency(site, 3, 59.4, area=2)


def test_a_frozen_station_sets_no_frequency_by_an_open_lines_current(lab):
    grid = Circuit(dict.fromkeys([(1, 2), (1, 3), (2, 3)], LINE), {2: 20 + 5j, 3: 150 + 20j}, {1: 1.03},
                   signed=(1, 2, 3), areas={3: 2}, opened=frozenset([(1, 3)]))
    site = running(lab, grid)
    site.meters[3].turn = lambda seconds: 1
    for station in 1, 2:
        site.meters[station].hz = 59.5
    site.feed.next(lambda one: any(named["reason"] == "frozen value" for named in one["measurements"]))
    promise_frequency(site, 3, 59.5, area=2)


@pytest.mark.parametrize("trip", ["reported", "unseen"])
def test_an_island_with_one_station_does_not_get_the_grids_frequency(lab, trip):
    grid = Circuit(dict.fromkeys([(1, 2), (1, 3), (2, 3), (3, 4), (4, 5)], LINE),
                   dict.fromkeys(range(2, 6), 40 + 10j), {1: 1.03, 5: 1.02})
    grid, hz = {"reported": (replace(grid, signed=(4, 5), breakers=((4, 5), (5, 4))), 67),
                "unseen": (replace(grid, meters={1: [2, 3], 2: [1, 3], 3: [1, 2], 5: []}), 61.5)}[trip]
    site = running(lab, grid, apart=[5])
    site.become(tripped(grid, (4, 5)))
    site.meters[5].hz = hz
    following(site.feed, 1)
    promise_frequency(site, 5, hz)


def parted_by_a_coupler(lab, **options):
    lines = dict.fromkeys([(1, 2), (2, 3), (1, 3), (103, 4), (4, 5)], LINE)
    grid = Substations(lines | {(3, 103): 1e-6j}, dict.fromkeys([2, 3, 103, 4], 60 + 10j), {1: 1.02, 5: 1.02})
    site = running(lab, grid, **options)
    site.become(tripped(grid, (3, 103)))
    report(scada_api(site), {"id": "C3", "closed": False})
    return site


def test_an_island_that_a_coupler_parted_has_its_own_frequency(lab):
    site = parted_by_a_coupler(lab, apart=[103, 4, 5])
    for station in 103, 4, 5:
        site.meters[station].hz = 60.09
    site.feed.next(lambda one: "sections" in one)
    promise_frequency(site, 5, 60.09)
    assert frequency_of(site.feed.next(), 5)["status"] in TRUSTED


def test_no_angle_is_given_between_islands_that_a_coupler_parted(lab):
    site = parted_by_a_coupler(lab)
    promise_estimates_lack(
        site, lambda one: "sections" in one and one["angles"][0]["status"] in TRUSTED and one["angles"],
        angles="1,5")


def test_no_angle_is_given_across_an_unmetered_split_whose_parts_slip(lab):
    grid = chain(6)
    grid = replace(grid, meters=grid.meters | {3: [2], 4: [5]})
    site = running(lab, grid, apart=[4, 5, 6])
    site.become(tripped(grid, (3, 4)))
    for station in 4, 5, 6:
        site.meters[station].hz = 60.51
    following(site.feed, 4)  # Two whole turns.
    promise_estimates_lack(
        site, lambda one: one["angles"][0]["status"] != "unobservable" and one["angles"], angles="1,6")


def test_a_cells_correction_does_not_call_other_cells_flows_unobservable(lab):
    site = running(lab, chain(40), "--cells", 2, apart=[1])
    meter, prompt = site.meters[1], site.meters[1].measure
    meter.measure = lambda number: prompt(number - 4)
    promise_estimates_lack(site, lambda one: one.get("correction") and [
        flow for flow in one["flows"] if flow["bus"] == 38 and flow["status"] == "unobservable"],
        corrections="true")


def test_json_gives_the_flow_on_a_very_short_branch(lab):
    grid = Circuit({(1, 2): LINE, (2, 3): 1e-5j}, {3: 100 + 10j}, {1: 1.03})
    site = running(lab, grid, hz=60.213)
    truth = 100 * abs(grid.voltage[2] * grid.current(2, 3))
    for record in (one for _ in range(15) for one in estimates(following(site.feed, 2))):
        near, far = (polar(bus["vm"], bus["va"]) if "vm" in bus else 0 for bus in record["buses"][1:])
        mva = 100 * abs(near * (near - far) / 1e-5j)
        promise(not near * far or abs(mva - truth) <= 1, f"{truth:.1f} MVA come out as {mva:.1f}")


def test_python_can_work_out_the_flow_on_a_very_short_branch(lab):
    grid = Circuit({(1, 2): LINE, (2, 3): 1e-5j}, {3: 100 + 10j}, {1: 1.03})
    site = running(lab, grid, hz=60.2)
    truth = 100 * abs(grid.voltage[2] * grid.current(2, 3))
    with Subscription(Site.load(site.folder)) as feed:
        for _, record in zip(range(300), (one for one in feed if isinstance(one, Estimate))):
            near, far = (polar(record.vm[row], record.va[row]) for row in (1, 2))
            mva = 100 * abs(near * (near - far) / 1e-5j)
            promise(not abs(mva - truth) > 1, f"{truth:.1f} MVA come out as {mva:.1f}")


def test_json_and_python_give_the_flow_on_a_very_short_branch_at_a_split_section(lab):
    lines = dict.fromkeys([(1, 2), (2, 3), (1, 3), (4, 5), (1, 5)], LINE) | {(103, 4): 1e-5j, (3, 103): 1e-6j}
    grid = Substations(lines, dict.fromkeys([2, 3, 103, 4], 60 + 10j), {1: 1.02})
    site = running(lab, grid, hz=60.213)
    site.become(split := tripped(grid, (3, 103)))
    report(scada_api(site), {"id": "C3", "closed": False})
    site.feed.next(lambda one: "sections" in one)
    truth = 100 * abs(split.voltage[103] * split.current(103, 4))

    def errors_mva(ends):
        mva = [100 * abs(near * (near - far) / 1e-5j) for near, far in ends]
        return [abs(one - truth) for one in mva if not math.isnan(one)]

    def voltage(entry):
        return polar(entry.get("vm", math.nan), entry.get("va", 0))

    in_json = errors_mva((voltage(one["sections"][0]), voltage(bus_of(one, 4)))
                         for one in estimates(following(site.feed, 5)))
    with Subscription(Site.load(site.folder)) as feed:
        records = islice((one for one in feed if isinstance(one, Estimate)), 150)
        in_python = errors_mva([polar(end.vm, end.va) for end in (one.sections[0], one.at(4))]
                               for one in records)
    assert max(in_json) <= 1 and max(in_python) <= 1


def test_python_takes_a_section_with_its_buss_number_for_that_buss_finer_voltage():
    sections = [struct.pack("<iiB4f", number, 7, 1, 1.25, -3.5, 2.0**-10, 1) for number in (7, 107)]
    body = struct.pack("<4I", 0, 0, 0, len(sections)) + b"".join(sections) + struct.pack("<IQ", 0, 0)
    blank = dict.fromkeys(one.name for one in fields(Estimate))
    coarse = Estimate(**blank | {"bus": np.array([6, 7]), "vm": np.ones(2), "va": np.zeros(2)})
    record = with_island_section(coarse, Reader(body, offset=0), revision=6)
    assert (record.vm.tolist(), record.va.tolist()) == ([1, 1.25], [0, -3.5])
    assert [one.number for one in record.sections] == [107]
