"""Open bugs that tell one event twice."""

import time

from asking import await_watching, events, running
from circuit import LINE, Circuit, tripped
from harness import wait_for
from lab import following, promise, soon


def test_a_trip_has_one_id_though_a_gateway_misses_it_while_the_stores_are_frozen(lab):
    grid = Circuit(dict.fromkeys([(1, 2), (1, 3), (2, 3)], LINE), {2: 150 + 9j, 3: 30 + 3j}, {1: 1.03})
    site = running(lab, grid, rate=30, wait_ms=80, deadline_ms=250)
    feed = site.watch("--gateway", "gateway-2")
    await_watching(site)
    following(feed, 3)
    for name in *site.role("store"), "gateway-1":
        site.pause(name)
    time.sleep(0.4)
    site.become(tripped(grid, (1, 2)))
    time.sleep(2.5)
    site.resume("gateway-1")
    following(feed, 8)
    for name in site.role("store"):
        site.resume(name)
    wait_for(lambda: events(site, kind="line trip"), "the trip")
    promise(not soon(lambda: len(events(site, kind="line trip")) > 1, 6), events(site))
