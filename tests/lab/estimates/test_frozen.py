"""A signed phasor is used only if it differs from the one that its device sent before."""

import time

from asking import running
from circuit import TRUSTED, chain
from harness import wait_for
from lab import bus_of, estimates, following, promise


def test_a_first_estimate_trusts_no_signed_stations_that_are_frozen(lab):
    site = running(lab, chain(3, signed=(1, 2, 3)), hz=60.02)
    for meter in site.meters.values():
        meter.turn = lambda seconds, frozen=meter.turn(time.time()): frozen
    for _ in range(4):  # A start shows nothing if its first estimate is skipped, or lacks the stations.
        site.kill(*site.role("estimator"))
        start = time.time()
        site.start(*site.role("estimator"))
        wait_for(lambda: "frozen value" in str(estimates(site.feed.records(), start)), "the freeze to show")
        statuses = {bus_of(one, 2)["status"] for one in estimates(site.feed.records(), start)}
        promise(not statuses & {*TRUSTED}, f"bus 2 is {statuses}")


def test_faster_and_slower_devices_anchor_until_they_freeze(lab):
    site = running(lab, chain(3, signed=(1, 2, 3)), rates={1: 30, 3: 5})
    calm = estimates(following(site.feed, 2))
    assert {entry["reason"] for one in calm for entry in one["measurements"]} == {"not due"}
    assert {bus_of(one, 1)["status"] for one in calm} == {"anchored"}

    # The fast one repeats only a value from between two timestamps, which no estimate has had.
    fast, turn = site.meters[1], site.meters[1].turn
    fast.turn = lambda now: turn((round(30 * now) - 1) / 30 if round(30 * now) % 3 == 0 else now)
    following(site.feed, 0.5)
    stale = estimates(following(site.feed, 1))
    assert stale and all("frozen value" in str(one["measurements"]) for one in stale)
