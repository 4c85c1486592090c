"""Where incidents are kept: the logbook, and for earlier releases a gateway's file."""

import hashlib
import struct
import time

from asking import running
from circuit import chain
from harness import wait_for
from http_client import Api, operator_token
from lab import lacks_a_station, let_pass, promise, soon, time_of


def await_calm(site):
    wait_for(lambda: not any(one["open"] for one in Api(site).get("incidents")), "every incident to end")


def open_an_incident(site, station):
    await_calm(site)  # A slow start can have left one, which this silence would join.
    site.meters[station].silent = True
    wait_for(lambda: any(one["open"] and one["stations"] == [station] for one in Api(site).get("incidents")),
             "its incident")


def old_file_of(station, start):
    """With one incident of that station's link, which lasted a second."""
    link, began, ended = 2, int(start * 1e6), int(start * 1e6) + 10**6
    member = struct.pack("<BHI??qq", link, station, 0, False, True, began, ended)
    content = struct.pack("<IBqqq?I", 1, link, began, began, ended, False, 1) + member + struct.pack("<I", 0)
    return b"\1" + hashlib.sha256(content).digest() + struct.pack("<I", len(content)) + content


def test_an_earlier_releases_file_goes_to_the_logbook_though_it_was_unreadable_at_first(lab):
    lab.needs("setpriv")
    site = running(lab, chain(4))
    file = site.data_folder("gateway-1") / "incidents"
    site.kill("gateway-1")
    file.write_bytes(old_file_of(4, time.time() - 3600))
    file.chmod(0)
    site.wrapper = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    site.start("gateway-1")
    file.chmod(0o600)
    wait_for(lambda: not file.exists(), "the file to go")
    site.wipe(*site.role("gateway"))
    site.start(*site.role("gateway"))
    promise(soon(lambda: any(one["stations"] == [4] for one in Api(site).get("incidents")), 5), "it is gone")


def test_incidents_outlast_the_gateways_disks(lab):
    site = running(lab, apart=[1])
    open_an_incident(site, 1)
    site.meters[1].silent = False
    await_calm(site)
    time.sleep(3)
    site.wipe(*site.role("gateway"))
    site.start(*site.role("gateway"))
    promise(soon(lambda: any(one["stations"] == [1] for one in Api(site).get("incidents")), 5), "it is gone")


def test_incidents_and_their_acknowledgements_outlast_two_stores_disks_as_well(lab):
    site = running(lab, chain(4), apart=[1, 4])
    time.sleep(11)  # Troubles in a watch's first seconds are dated by a search.
    open_an_incident(site, 1)
    site.meters[1].silent = False
    await_calm(site)
    open_an_incident(site, 4)

    def listed():
        return [(one["stations"], one["open"], one.get("acknowledged", {}).get("note"))
                for one in Api(site).get("incidents") if one["stations"] in ([1], [4])]

    api = Api(site, token=operator_token(site))
    ended = next(one for one in api.get("incidents") if one["stations"] == [1])
    assert api.change(action="acknowledge", incident=ended["id"], note="seen").status == 200
    time.sleep(3)
    lost = *site.role("gateway"), "store-1", "store-2"
    site.wipe(*lost)
    site.start(*lost)
    expected = [([4], True, None), ([1], False, "seen")]
    promise(soon(lambda: listed() == expected, 30), listed())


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
