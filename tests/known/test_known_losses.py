"""Open bugs that lose what only gateways keep."""

import time

from asking import running
from harness import wait_for
from http_client import Api
from lab import promise, soon


def test_incidents_outlast_the_gateways_disks(lab):
    site = running(lab, apart=[1])
    site.meters[1].silent = True
    wait_for(lambda: Api(site).get("incidents"), "an incident")
    site.meters[1].silent = False
    wait_for(lambda: not any(one["open"] for one in Api(site).get("incidents")), "its end")
    time.sleep(3)
    site.wipe(*site.role("gateway"))
    site.start(*site.role("gateway"))
    promise(soon(lambda: any(one["stations"] == [1] for one in Api(site).get("incidents")), 5), "it is gone")
