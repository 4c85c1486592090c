"""Open bugs in values that are trusted."""

import time

from circuit import LINE, TRUSTED, Circuit, estimate, is_misleading, polar, tripped
from harness import wait_for
from http_client import Api
from lab import estimates, promise
from test_fixed_values import statuses_of_the_load, trip_a_load_that_is_small_in_the_case


def test_no_angle_is_trusted_across_a_line_with_no_meter_that_has_tripped(lab):
    grid = Circuit({(1, 2): LINE, (2, 3): LINE, (3, 4): LINE}, {2: 20 + 5j, 3: 30 + 5j}, {1: 1.03, 4: 1.03},
                   {1: [2], 4: [3]})
    site = lab.wired(grid, apart=[4]).begin()
    records = site.stream(Api(site).open("live", angles="1,4"))
    site.become(tripped(grid, (2, 3)))
    start = time.time()
    site.meters[1].turn = lambda seconds: polar(1, seconds - start)  # Exact readings would seem frozen.
    site.meters[4].turn = lambda seconds: polar(1, 5 * (seconds - start))  # A slip of 0.01 Hz.
    wait_for(lambda: estimates(records, start + 3), "estimates")
    [angle] = estimates(records, start + 3)[0]["angles"]
    promise(angle["status"] not in TRUSTED, f"3 s after the split the angle is {angle}")


def test_a_reversed_current_that_nothing_checks_leaves_no_trusted_bus_wrong(lab):
    grid = Circuit({(1, 2): 5 * LINE}, {2: 20 + 5j}, {1: 1.03}, {1: [2]})
    readings = grid.snapshot() | {(1, "I2"): -grid.current(1, 2)}
    states, _ = estimate(lab.folder, grid.write(lab.folder), [readings] * 60)[-1]
    promise(not is_misleading(states[2], grid.voltage[2]), f"it is published as {states[2]}")


def test_the_trip_of_an_unmetered_load_outlasts_a_restart_of_all_estimators(lab):
    site = trip_a_load_that_is_small_in_the_case(lab, 1.5, 101)
    site.kill(*site.role("estimator"))
    site.start(*site.role("estimator"))
    site.wait_ready()
    seen = wait_for(lambda: statuses_of_the_load(site), "estimates")
    promise(seen == {"unobservable"}, f"the dead bus is {seen}")
