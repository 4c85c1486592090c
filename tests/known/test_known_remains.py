"""What is left of losses and wrong answers that are fixed in their commoner forms."""

import time

from asking import running
from circuit import Circuit, estimate, is_misleading, polar
from harness import wait_for
from lab import let_pass, promise, soon


def test_a_short_circuit_of_five_seconds_leaves_no_unchecked_bus_wrong(lab):
    grid = Circuit({(1, 2): 0.01 + 0.1j}, {1: 150 + 20j}, {1: 1.03, 2: polar(1.03, 11)},
                   {1: [2]}, signed=(1,))
    # The fault is at 3, on the line, and 4 is behind the plant's own reactance.
    struck = Circuit({(1, 3): 0.009 + 0.09j, (3, 2): 0.001 + 0.01j, (2, 4): 0.05j}, {3: 250 + 0j},
                     {1: 1.03, 4: grid.voltage[2] + 0.05j * grid.current(2, 1)})
    after = {(1, "V"): struck.voltage[1], (1, "I2"): struck.current(1, 3)}
    state = estimate(lab.folder, grid.write(lab.folder), [grid.snapshot()] * 120 + [after] * 300)[-1][0][2]
    promise(not is_misleading(state, struck.voltage[2]), state)


def test_a_removed_concentrators_waiting_frames_reach_the_archive_unaided(lab):
    site = running(lab, paths=1)
    wait_for(lambda: not any(site.report(f"concentrator-{n}")["stations"] for n in (2, 3)),
             "the first alone to read the device")
    site.kill(*site.role("store"))
    span = let_pass(1)
    wait_for(lambda: list(site.data_folder("concentrator-1").glob("waiting-*")), "frames on its disk")
    time.sleep(2)
    site.kill("concentrator-1")
    site.start(*site.role("store"))
    wait_for(lambda: site.says("caught_up", *site.role("store")), "the stores")
    site.run("roster remove", "concentrator-1", check=False)
    site.launch("concentrator-1")
    promise(soon(lambda: not site.lacking(1, *span), 8), "its waiting frames never reach the archive")
