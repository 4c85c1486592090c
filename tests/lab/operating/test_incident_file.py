"""A gateway's file of incidents."""

from asking import running
from circuit import chain
from harness import end, wait_for
from http_client import Api
from lab import promise, soon


def test_a_gateway_keeps_the_incidents_that_it_could_not_read_at_its_start(lab):
    lab.needs("setpriv")
    site = running(lab, chain(4), apart=[1, 4])
    file = site.data_folder("gateway-1") / "incidents"

    def lists(station):
        return any(one["stations"] == [station] for one in Api(site).get("incidents"))

    def silence(station):
        site.meters[station].silent = True
        wait_for(lambda: lists(station), "its incident")
        site.meters[station].silent = False
        wait_for(lambda: not any(one["open"] for one in Api(site).get("incidents")), "its end")
        end(site.running["gateway-1"])

    site.kill(*site.role("gateway")[1:])
    silence(1)
    file.chmod(0)
    site.wrapper = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    site.start("gateway-1")
    file.chmod(0o600)
    silence(4)
    site.start("gateway-1")
    assert lists(4)
    promise(soon(lambda: lists(1), 5), "the earlier incident is gone")
