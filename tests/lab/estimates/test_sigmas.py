"""A sigma covers its value's error, where nothing confirms that value."""

from dataclasses import replace

from circuit import LINE, TRUSTED, Circuit, edit_branches, estimate, is_misleading, polar, tripped
from estimates.test_dependent_evidence import last_estimate
from estimates.test_large_grids import benchmark
from estimates.test_unshown_switching import promise_right
from lab import promise


def test_a_short_circuit_of_five_seconds_leaves_no_unchecked_bus_wrong(lab):
    grid = Circuit({(1, 2): 0.01 + 0.1j}, {1: 150 + 20j}, {1: 1.03, 2: polar(1.03, 11)},
                   {1: [2]}, signed=(1,))
    # The fault is at 3, on the line, and 4 is behind the plant's own reactance.
    struck = Circuit({(1, 3): 0.009 + 0.09j, (3, 2): 0.001 + 0.01j, (2, 4): 0.05j}, {3: 250 + 0j},
                     {1: 1.03, 4: grid.voltage[2] + 0.05j * grid.current(2, 1)})
    after = {(1, "V"): struck.voltage[1], (1, "I2"): struck.current(1, 3)}
    state = estimate(lab.folder, grid.write(lab.folder), [grid.snapshot()] * 120 + [after] * 300)[-1][0][2]
    promise(not is_misleading(state, struck.voltage[2]), state)


def test_a_sigma_covers_an_unseen_trip_that_moves_its_bus_far(lab):
    strong, weak = 2 * LINE, 16 * LINE
    grid = Circuit({(1, 2): LINE, (2, 3): strong * weak / (strong + weak)}, {3: 150 + 10j}, {1: 1.04},
                   {1: [2]}, signed=(1,))
    tables, after = grid.write(lab.folder), replace(grid, lines=grid.lines | {(2, 3): weak})
    edit_branches(lab.folder / "grid.m", lambda rows: [
        rows[0], *(["2", "3", str(one.real), str(one.imag), *rows[1][4:]] for one in (strong, weak))])
    promise_right(last_estimate(lab, tables, grid.snapshot(), after.snapshot())[0][3], after.voltage[3])


def test_reclosing_onto_a_short_circuit_leaves_no_bus_wrong_whose_station_sends_once_a_second(lab):
    grid = Circuit({(1, 2): 0.01 + 0.1j}, {1: 50 + 20j, 2: 150 + 5j}, {1: 1.03}, {1: [2], 2: []})
    struck = Circuit({(1, 3): 0.0045 + 0.045j, (3, 2): 0.0055 + 0.055j}, {3: 200, 2: 150 + 5j}, {1: 1.03})
    shot = {(1, "V"): struck.voltage[1], (1, "I2"): struck.current(1, 3), (2, "V"): struck.voltage[2]}
    # The slow station's frames fall at the start of each shot.
    states = [grid.snapshot()] * 300 + ([shot] * 12 + [tripped(grid, (1, 2)).snapshot()] * 48) * 4
    snapshots = [{key: value for key, value in state.items() if key[0] == 1 or frame % 60 == 0}
                 for frame, state in enumerate(states)]
    tables = grid.write(lab.folder, lambda one: {"rate": 60 if one == 1 else 1})
    far_end = [buses[2] for buses, _ in estimate(lab.folder, tables, snapshots)]
    assert len(far_end) == len(states) and far_end[250]["status"] in TRUSTED
    wrong = [bus for bus, state in zip(far_end, states)
             if state is shot and is_misleading(bus, struck.voltage[2])]
    promise(not wrong, f"{len(wrong)} of 48 are wrong: {wrong[:1]}")


def test_a_storm_leaves_no_trusted_bus_wrong(lab):
    totals = benchmark(
        "checks_bench storm --from 2.9 --seconds 2.4 --seed 501 --seeds 3 --single-bus --buses 2000")
    wrong = sum(map(float, totals[-1].split()[10:13]))
    promise(not wrong, f"{wrong} trusted buses a timestamp are wrong")


def test_an_estimator_that_starts_during_the_storm_has_no_wrong_value(lab):
    totals = benchmark("checks_bench storm --cold --from 8 --seconds 0.1 --seed 1 --seeds 20 --buses 1000")
    promise(not sum(map(float, totals[-1].split()[10:13])), totals[-1])
