"""No clock that nothing has borne out decides which of SCADA's reports is the newest."""

import json
import time
from contextlib import suppress

from asking import line, report, scada_api
from circuit import LINE, Circuit
from harness import wait_for
from http_client import Api
from lab import is_whole, promise, time_of

GRID = Circuit({(1, 2): LINE, (2, 3): LINE, (1, 3): 900j}, {2: 3 + 1j, 3: 3 + 1j}, {1: 1.03},
               {1: [2], 2: [1, 3], 3: [2]})


def status_of(api, *points):
    def post():
        with suppress(OSError):
            return api.open("topology", json.dumps({"points": points}).encode(),
                            {"Content-Type": "application/json"}).status

    return wait_for(post, "an answer")


def expect_open(site):
    since = time.time() + 2
    last = site.feed.next(lambda one: is_whole(one) and time_of(one) > since)
    promise("switching" in last, "the line is closed again")


def test_a_gateway_that_boots_alone_with_its_clock_ahead_keeps_no_report_for_later(lab):
    site = lab.wired(GRID)
    set_ahead = site.give_clocks("gateway-2")
    site.begin()
    token = site.run("user add", "ems", "--role", "scada").stdout.split()[-1]
    good, bad = Api(site, "gateway-1", token), Api(site, "gateway-2", token)
    report(bad, line(1, 3, True))
    site.kill("gateway-2")
    site.cut(["gateway-2"], [name for name in site.nodes if name != "gateway-2"])
    set_ahead(600)
    site.launch("gateway-2")
    assert status_of(bad, line(1, 3, True)) == 503
    report(good, line(1, 3, False))
    lab.heal()
    report(bad, line(1, 2, True))  # Whatever it had kept would go to the stores before this.
    expect_open(site)


def test_a_report_at_a_boot_with_all_clocks_ahead_outranks_no_later_one(lab):
    site = lab.wired(GRID)
    set_ahead = site.give_clocks(*site.nodes)
    site.begin()
    api = scada_api(site)
    report(api, line(1, 3, True))
    site.kill(*site.nodes)
    set_ahead(7200)
    site.launch(*site.nodes)
    assert status_of(api, line(1, 3, True)) == 503
    set_ahead(0)
    site.wait_ready()
    report(api, line(1, 3, False))
    expect_open(site)
