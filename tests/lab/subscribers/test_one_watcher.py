"""Events have one writer, and are told even while no store can save them."""

import json
import re
import tarfile
import time

from asking import await_watching, events, running, set_limits
from circuit import LINE, Circuit, chain, tripped
from harness import ROOT, wait_for
from http_client import Api
from lab import following, promise, soon
from subscribers.test_alarms import LOW, sagged


def test_a_restarted_gateway_watches_the_grid_while_all_stores_are_down(lab):
    site = running(lab)
    api = Api(site)
    await_watching(site)
    site.kill(*site.role("store"))
    site.restart("gateway-1")
    later = time.time()

    def has_watched():
        found = re.search(rb"\nmeridian_events_watched_seconds (.*)", api.open("/metrics").read())
        return float(found[1]) > later

    promise(soon(has_watched, 10), "it looks for no events")


def test_an_alarm_is_provisional_until_the_stores_are_back(lab):
    site = running(lab, chain(3))
    await_watching(site)
    set_limits(site, LOW)
    following(site.feed, 2)
    site.kill(*site.role("store"))
    site.become(sagged(chain(3)))

    def alarms(gateway):
        return [one for one in json.load(Api(site, gateway).open("events")).get("events", [])
                if one.get("limit") == "Low"]

    [told] = wait_for(lambda: alarms("gateway-1"), "the alarm")
    assert told["provisional"]
    assert wait_for(lambda: alarms("gateway-2"), "the standby to stand in")[0]["provisional"]
    site.start(*site.role("store"))
    wait_for(lambda: [(one["id"], "provisional" in one) for one in events(site, limit="Low")]
             == [(told["id"], False)], "the stores to have it")


def test_an_alarm_outlasts_every_gateway_while_the_stores_are_down(lab):
    site = running(lab, chain(3))
    await_watching(site)
    set_limits(site, LOW)
    following(site.feed, 2)
    site.kill(*site.role("store"))
    site.become(sagged(chain(3)))

    def alarms():
        return [one["id"] for one in json.load(Api(site).open("events")).get("events", [])
                if one.get("limit") == "Low"]

    [told] = wait_for(alarms, "the alarm")
    wait_for((file := site.data_folder("gateway-1") / "logbook").exists, "the gateway to keep it")
    site.kill(*site.role("gateway"))
    site.become(chain(3))
    site.start(*site.role("gateway"))
    wait_for(lambda: told in alarms(), "the alarm, with no store")
    site.start(*site.role("store"))
    wait_for(lambda: not file.exists(), "the stores to take it")
    wait_for(lambda: [(one["id"], "ended" in one) for one in events(site, limit="Low")] == [(told, True)],
             "one alarm that has ended")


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


def test_events_that_waited_on_an_earlier_releases_gateway_reach_the_stores(lab):
    with tarfile.open(ROOT / "tests/cluster/released/0cfec84e.tar.xz") as released:
        # A store's logbook has the format in which a gateway kept them.
        book = released.extractfile("./site/data/store-1/logbook").read()
        told = released.extractfile("./events.jsonl").read()
    site = running(lab)
    site.kill("gateway-2")
    (file := site.data_folder("gateway-2") / "logbook").write_bytes(book)
    site.start("gateway-2")
    wait_for(lambda: not file.exists(), "the file to go")
    listed = site.run("events", "--from", "2020-01-01T00:00:00Z", check=False).stdout
    assert told and all(json.loads(line)["id"] in listed for line in told.splitlines())
