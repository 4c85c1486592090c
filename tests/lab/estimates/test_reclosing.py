"""A line's dead time doesn't make a short circuit pass for a load."""

from circuit import TRUSTED, Circuit, error_of, estimate, tripped
from lab import promise


def test_reclosing_onto_a_short_circuit_beside_a_slow_station_leaves_no_bus_wrong(lab):
    grid = Circuit({(1, 2): 0.01 + 0.1j}, {1: 50 + 20j, 2: 150 + 5j}, {1: 1.03}, {1: [2], 2: []})
    struck = Circuit({(1, 3): 0.0045 + 0.045j, (3, 2): 0.0055 + 0.055j}, {3: 200, 2: 150 + 5j}, {1: 1.03})
    shot = {(1, "V"): struck.voltage[1], (1, "I2"): struck.current(1, 3)}
    snapshots = [grid.snapshot([2])] * 300 + ([shot] * 12 + [tripped(grid, (1, 2)).snapshot([2])] * 48) * 4
    tables = grid.write(lab.folder, lambda one: {"rate": 60 if one == 1 else 1})
    results = estimate(lab.folder, tables, snapshots)
    assert len(results) == len(snapshots) and results[299][0][2]["status"] in TRUSTED
    wrong = [states[2] for (states, _), snapshot in zip(results, snapshots)
             if snapshot is shot and states[2]["status"] in TRUSTED
             and error_of(states[2], struck.voltage[2]) > 0.05]
    promise(not wrong, wrong[:1])
