"""Open bugs that give a bus or a branch a wrong value or state."""

import time
from dataclasses import replace

from asking import promise_estimates_lack
from circuit import LINE, Circuit, edit_branches, error_of, is_misleading, polar
from estimates.test_dependent_evidence import last_estimate
from harness import wait_for
from lab import bus_of, edit_rows, following, let_pass, promise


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
