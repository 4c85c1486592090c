"""Open bugs that leave stations unwatched."""

import time

from asking import running
from harness import wait_for
from http_client import Api
from lab import lacks_a_station, let_pass, promise, soon, time_of


def test_a_station_that_was_silent_while_no_gateway_ran_has_an_incident(lab):
    site = running(lab, apart=[1])
    time.sleep(2)  # So that no incident of the start counts.
    site.kill(*site.role("gateway"))
    site.meters[1].silent = True
    span = let_pass(6)
    site.meters[1].silent = False
    wait_for(lambda: any(map(lacks_a_station, site.history(*span))), "estimates that lack it")
    time.sleep(4)
    site.start(*site.role("gateway"))
    site.feed.next()

    def is_listed():
        return [one for one in Api(site).get("incidents") if one["stations"] == [1]
                and time_of({"time": one["start"]}) > span[0] - 2]

    promise(soon(is_listed, 4), "none is listed")
