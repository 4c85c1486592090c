"""Open bugs of the console and its incidents."""

import time

from circuit import chain
from harness import wait_for
from http_client import Api, operator_token
from lab import promise, soon
from test_fixed_console import going_on


def test_two_scattered_forgers_are_not_called_bad_sensors(lab):
    site = lab.wired(chain(16)).begin()
    site.meters[1].forge = lambda station, readings: {
        label: value * (1.1 if station in (4, 12) else 1) for label, value in readings.items()}
    wait_for(lambda: going_on(Api(site)), "an incident")
    time.sleep(1)
    kinds = {one["kind"] for one in Api(site).get("incidents")}
    promise("likely attack" in kinds, f"the incidents are {kinds}")


def test_an_acknowledgement_from_before_an_incident_spread_does_not_cover_it(lab):
    site = lab.wired(chain(8), apart=range(1, 5)).begin()
    api = Api(site, token=operator_token(site))

    def links(count):
        return [one for one in going_on(api) if one["kind"] == "link" and len(one["stations"]) == count]

    site.meters[1].silent = True
    incident = wait_for(lambda: links(1), "an incident")[0]["id"]
    time.sleep(3)
    for station in 2, 3, 4:
        site.meters[station].silent = True
    wait_for(lambda: links(4), "it to spread")
    time.sleep(3)
    api.change(action="acknowledge", incident=incident)
    promise(not soon(lambda: "acknowledged" in links(4)[0], 2), "it covers stations that nobody has seen")
