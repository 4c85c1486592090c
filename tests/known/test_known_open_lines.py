"""Open bugs at the ends of a line that is open, or is being closed again."""

from circuit import LINE, TRUSTED, Circuit, edit_branches, error_of, estimate, tripped
from lab import promise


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
             if state is shot and bus["status"] in TRUSTED and error_of(bus, struck.voltage[2]) > 0.05]
    promise(not wrong, f"{len(wrong)} of 48 are wrong: {wrong[:1]}")


def test_a_small_load_that_feeds_an_open_line_is_no_impossible_injection(lab):
    lines = dict.fromkeys([(1, 2), (2, 3), (1, 4), (2, 4)], LINE)
    grid = tripped(Circuit(lines, {2: 5 + 1j, 3: 5 + 1j, 4: 50 + 9j}, {1: 1.03}, {1: [2, 4], 3: [2]}), (2, 4))

    def findings(mvar):
        tables = grid.write(folder := lab.folder / str(mvar))
        edit_branches(folder / "grid.m", lambda rows: [[*row[:4], "0.6", *row[5:]]
                                                       if row[:2] == ["2", "4"] else row for row in rows])
        readings = tripped(grid, (2, 4), loads=grid.loads | {2: grid.loads[2] - 1j * mvar}).snapshot()
        return estimate(folder, tables, [readings] * 30)[-1][1]

    assert not findings(0)
    promise("impossible injection" not in str(named := findings(60)), named)
