"""Open bugs that give a bus or a branch a wrong value or state."""

from circuit import Circuit, polar
from estimates.test_dependent_evidence import last_estimate
from estimates.test_unshown_switching import promise_right


def test_a_short_circuit_leaves_no_unchecked_bus_wrong(lab):
    grid = Circuit({(1, 2): 0.01 + 0.1j}, {1: 150 + 20j}, {1: 1.03, 2: polar(1.03, 11)},
                   {1: [2]}, signed=(1,))
    # The fault is at 3, on the line, and 4 is behind the plant's own reactance.
    struck = Circuit({(1, 3): 0.009 + 0.09j, (3, 2): 0.001 + 0.01j, (2, 4): 0.05j}, {3: 250 + 0j},
                     {1: 1.03, 4: grid.voltage[2] + 0.05j * grid.current(2, 1)})
    after = {(1, "V"): struck.voltage[1], (1, "I2"): struck.current(1, 3)}
    promise_right(last_estimate(lab, grid.write(lab.folder), grid.snapshot(), after)[0][2], struck.voltage[2])
