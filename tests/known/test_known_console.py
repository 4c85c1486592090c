"""Open bugs of the console and its incidents."""

import time

from circuit import chain
from harness import wait_for
from http_client import Api
from lab import promise
from test_fixed_console import going_on


def test_two_scattered_forgers_are_not_called_bad_sensors(lab):
    site = lab.wired(chain(16)).begin()
    site.meters[1].forge = lambda station, readings: {
        label: value * (1.1 if station in (4, 12) else 1) for label, value in readings.items()}
    wait_for(lambda: going_on(Api(site)), "an incident")
    time.sleep(1)
    kinds = {one["kind"] for one in Api(site).get("incidents")}
    promise("likely attack" in kinds, f"the incidents are {kinds}")
