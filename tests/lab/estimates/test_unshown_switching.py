"""A bus's or branch's claim covers every switching that the readings allow."""

import time
from dataclasses import replace

from asking import flow_of, promise_estimates_lack, report, running, scada_api
from circuit import LINE, Circuit, edit_branches, error_of, estimate, is_misleading, polar, tripped
from estimates.test_dependent_evidence import last_estimate
from harness import wait_for
from lab import bus_of, edit_rows, following, let_pass, promise, time_of
from substations import Substations


def promise_right(state, truth):
    promise(not is_misleading(state, truth), f"it is {error_of(state, truth):.3f} pu off: {state}")


def as_two_circuits(branches):
    return [branches[0], *[["2", "3", "0.012", "0.12", *branches[1][4:]]] * 2]


def test_the_trip_of_one_of_two_unmetered_circuits_leaves_no_trusted_bus_wrong(lab):
    grid = Circuit({(1, 2): LINE, (2, 3): 2 * LINE}, {3: 100 + 10j}, {1: 1.04}, {1: [2]}, signed=(1,))
    tables, after = grid.write(lab.folder), replace(grid, lines=grid.lines | {(2, 3): 4 * LINE})
    edit_branches(lab.folder / "grid.m", as_two_circuits)
    promise_right(last_estimate(lab, tables, grid.snapshot(), after.snapshot())[0][3], after.voltage[3])


def test_a_short_circuit_leaves_no_unchecked_bus_wrong(lab):
    grid = Circuit({(1, 2): 0.01 + 0.1j}, {1: 150 + 20j}, {1: 1.03, 2: polar(1.03, 11)},
                   {1: [2]}, signed=(1,))
    # The fault is at 3, on the line, and 4 is behind the plant's own reactance.
    struck = Circuit({(1, 3): 0.009 + 0.09j, (3, 2): 0.001 + 0.01j, (2, 4): 0.05j}, {3: 250 + 0j},
                     {1: 1.03, 4: grid.voltage[2] + 0.05j * grid.current(2, 1)})
    after = {(1, "V"): struck.voltage[1], (1, "I2"): struck.current(1, 3)}
    promise_right(last_estimate(lab, grid.write(lab.folder), grid.snapshot(), after)[0][2], struck.voltage[2])


def test_a_contested_buses_sigma_covers_its_error(lab):
    grid = Circuit({(bus, bus + 1): LINE for bus in range(1, 5)}, dict.fromkeys(range(2, 6), 20 + 5j),
                   {1: 1.04}, {1: [2], 4: [5], 5: []}, signed=(1,))
    site = running(lab, grid, hz=60.1)
    following(site.feed, 2)
    site.meters[4].forge = lambda station, read: grid.readings(4) if station == 4 else {"V": 9 + 0j}

    def fault(record):
        bus, truth = bus_of(record, 5), grid.voltage[5] * site.meters[4].turn(time_of(record))
        return bus["status"] == "contested" and error_of(bus, truth) > 6 * bus["sigma"] and bus

    promise_estimates_lack(site, fault)


def test_the_end_of_an_excluded_false_flow_is_no_trip(lab):
    grid = Circuit(dict.fromkeys([(1, 2), (2, 3), (1, 3), (3, 4), (1, 4), (2, 5)], 2 * LINE),
                   {2: 60 + 20j, 3: 80 + 20j, 4: 50 + 10j, 5: 0.2 + 0j}, {1: 1.02},
                   {1: [2, 3, 4], 2: [1, 3, 5], 3: [1, 2, 4], 4: [1, 3]}, signed=(1, 3))
    honest = grid.snapshot()
    false = {key: (value + 0.5 * (key == (2, "I5"))) * polar(1, 12 * (key[0] == 2))
             for key, value in honest.items()}
    states, findings = estimate(lab.folder, grid.write(lab.folder),
                                [honest] * 180 + [false] * 180 + [honest] * 420)[-1]
    promise(states[5]["vm"] and not findings, f"7 s later, the live bus is {states[5]}, with {findings}")


def test_a_breaker_that_opens_while_timestamps_are_skipped_is_remembered(lab):
    grid = Circuit({(1, 2): LINE, (2, 3): 2 * LINE}, {3: 150 + 10j}, {1: 1.04}, {1: [2], 2: []},
                   breakers=((2, 3),))
    site, after = lab.wired(grid, apart=[2]), replace(grid, lines=grid.lines | {(2, 3): 4 * LINE})
    edit_branches(site.folder / "grid.m", as_two_circuits)
    edit_rows(site.folder / "breakers.csv", lambda row: {"circuit": 1})
    following(site.begin().feed, 3)
    for estimator in site.role("estimator"):
        site.pause(estimator)
    time.sleep(1)
    site.become(after)
    site.meters[2].forge_bits = lambda bits: dict.fromkeys(bits, False)
    wait_for(lambda: not site.lacking(2, *let_pass(1)), "the open bit to be archived")
    site.meters[2].silent = True
    time.sleep(2)
    for estimator in site.role("estimator"):
        site.resume(estimator)
    promise_estimates_lack(
        site, lambda one: is_misleading(bus := bus_of(one, 3), after.voltage[3]) and bus)


def test_a_load_that_scada_reports_off_leaves_its_bus_alive(lab):
    grid = Substations(dict.fromkeys([(1, 2), (2, 3), (1, 3), (3, 4)], LINE),
                       {2: 80 + 9j, 3: 60 + 9j, 4: 70 + 9j}, {1: 1.02},
                       {1: [2, 3], 2: [1, 3], 3: [1, 2, 4]}, signed=(3,))
    site = running(lab, grid)
    following(site.feed, 4)
    report(scada_api(site), {"id": "CB3-4", "closed": True}, {"id": "CB4-3", "closed": True})
    api = scada_api(site)
    site.become(replace(grid, loads=grid.loads | {4: 0j}))
    report(api, {"id": "LOAD4", "closed": False})
    promise_estimates_lack(site, lambda one: bus_of(one, 4).get("dead") and bus_of(one, 4))


def test_a_line_whose_current_is_signed_is_not_called_open(lab):
    lines = dict.fromkeys([(1, 2), (1, 3), (2, 103), (3, 4), (4, 6), (5, 6), (103, 5)], 0.005 + 0.05j)
    grid = Substations(lines | {(3, 103): 1e-6j}, {2: 120 + 24j, 4: 30 + 6j, 5: 200 + 40j, 6: 50 + 10j},
                       {1: 1.02}, signed=(1, 103, 5))
    site = running(lab, grid)
    report(scada_api(site), {"id": "CB5-103", "closed": False})
    following(site.feed, 3)
    site.become(tripped(grid, (3, 103)))
    promise_estimates_lack(site, lambda one: flow_of(one, 3, 5).get("open") and flow_of(one, 3, 5))
