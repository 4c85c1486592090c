"""Open bugs in what is claimed of buses near an opening that no reading shows."""

from dataclasses import replace

from circuit import LINE, Circuit, edit_branches, error_of, tripped
from estimates.test_dependent_evidence import last_estimate
from estimates.test_unshown_switching import promise_right
from lab import promise


def test_a_sigma_covers_an_unseen_trip_that_moves_its_bus_far(lab):
    strong, weak = 2 * LINE, 16 * LINE
    grid = Circuit({(1, 2): LINE, (2, 3): strong * weak / (strong + weak)}, {3: 150 + 10j}, {1: 1.04},
                   {1: [2]}, signed=(1,))
    tables, after = grid.write(lab.folder), replace(grid, lines=grid.lines | {(2, 3): weak})
    edit_branches(lab.folder / "grid.m", lambda rows: [
        rows[0], *(["2", "3", str(one.real), str(one.imag), *rows[1][4:]] for one in (strong, weak))])
    promise_right(last_estimate(lab, tables, grid.snapshot(), after.snapshot())[0][3], after.voltage[3])


def test_a_loose_bound_holds_while_unsigned_stations_hide_a_trip(lab):
    grid = Circuit({(1, 2): LINE / 3, (1, 3): 5 * LINE, (2, 3): 5 * LINE}, {2: 100 + 20j, 3: 10 + 2j},
                   {1: 1.03}, {1: [], 2: [1, 3], 3: [1, 2]}, signed=(1,))
    # The signed voltage doesn't move, and the other stations go on sending the state before the trip.
    state = last_estimate(lab, grid.write(lab.folder), grid.snapshot(), grid.snapshot())[0][2]
    promise(error_of(state, tripped(grid, (1, 2)).voltage[2]) <= float(state["loose_bound"] or "inf"), state)
