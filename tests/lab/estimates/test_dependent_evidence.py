"""Readings and assumptions that depend on each other make no wrong bus trusted."""

from circuit import LINE, TRUSTED, Circuit, edit_branches, error_of, estimate, polar
from harness import write_rows
from lab import edit_rows, promise


def last_estimate(lab, tables, before, after):
    """Of two seconds of one set of readings, and two of another."""
    return estimate(lab.folder, tables, [before] * 120 + [after] * 120)[-1]


def test_two_forged_neighbours_among_missing_stations_move_no_checked_bus(lab):
    ring = range(1, 21)
    grid = Circuit({(bus, bus % 20 + 1): LINE * (5 if bus in (8, 12) else 1) for bus in ring},
                   dict.fromkeys(ring, 30 + 5j), dict.fromkeys([1, 4, 7, 11, 14, 18], 1.03), signed=(1,))
    honest = grid.snapshot(absent=[8, 9, 12, 13])
    forged = {key: value * polar(1, 1.7 * (key[0] in (10, 11))) for key, value in honest.items()}
    state = last_estimate(lab, grid.write(lab.folder), honest, forged)[0][10]
    promise(state["status"] != "checked" or error_of(state, grid.voltage[10]) < 0.02, f"0.03 pu off: {state}")


def test_taps_that_follow_a_sag_together_move_no_trusted_bus(lab):
    fed, ratio = range(3, 11), 0.9125
    grid = Circuit({(1, 2): LINE} | {(2, bus): 0.002 + 0.1j for bus in fed},
                   dict.fromkeys([2, *fed], 25 + 6j), {1: 1.05}, {1: []} | dict.fromkeys(fed, [2]))
    tables = grid.write(lab.folder)
    edit_branches(lab.folder / "grid.m",
                  lambda rows: [rows[0], *([*row[:8], "1", *row[9:]] for row in rows[1:])])
    write_rows(lab.folder / "ranges.csv",
               [{"bus": 2, "to_bus": bus, "tap_min": 0.9, "tap_max": 1.1} for bus in fed])
    edit_rows(lab.folder / "channels.csv", lambda row: {"sigma": "", "sigma_rel": ""})
    # The taps hold all that the loads' stations read.
    sagged = grid.snapshot() | {(1, "V"): ratio * grid.voltage[1]}
    states, _ = last_estimate(lab, [*tables, "--ranges", lab.folder / "ranges.csv"], sagged, sagged)
    error = error_of(states[2], ratio * grid.voltage[2])
    promise(states[2]["status"] not in TRUSTED or error < 4 * float(states[2]["sigma"]),
            f"it is {error:.3f} pu off: {states[2]}")


def test_a_bad_signed_sensor_is_not_believed_after_its_opponents_long_silence(lab):
    grid = Circuit({(bus, bus + 1): LINE for bus in range(1, 5)}, {2: 10 + 1j, 4: 10 + 1j, 5: 20 + 2j},
                   {1: 1.04}, {1: [2], 2: [1, 3], 5: [4]}, signed=(5,))
    bad = {(5, "V"): 0.9 * grid.voltage[5]}
    results = estimate(lab.folder, grid.write(lab.folder),
                       [grid.snapshot() | bad] * 120 + [grid.snapshot(absent=[2]) | bad] * 60 * 90)
    assert results[600][0][5]["status"] == "contested"
    state = results[-1][0][5]
    promise(error_of(state, grid.voltage[5]) <= float(state["bound"] or "inf"), state)
