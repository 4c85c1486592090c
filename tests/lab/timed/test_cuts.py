"""As lab/timed/test_deadlines.py, for new cuts, power cuts and starts."""

import signal
import time

from circuit import chain, iso
from harness import read_rows, wait_for
from http_client import Api
from lab import USUAL_TIMES, edit_rows, estimates, firsts, following, lacks_a_station, promise, soon, time_of
from timed.test_deadlines import pytestmark  # noqa: F401


def site_before_a_cut(lab):
    """Its model "swapped" moves the bus that is returned out of cell 1."""
    site = lab.wired(chain(40), "--cells", 2, rate=20, **USUAL_TIMES).begin()
    site.stage("swapped",
               lambda model: edit_rows(model / "cells.csv", lambda row: {"cell": 3 - int(row["cell"])}))
    return site, next(row["bus"] for row in read_rows(site.folder / "cells.csv") if row["cell"] == "1")


def cut_soon(site):
    at = int(time.time()) + 4
    site.run("model activate", "swapped", "--at", iso(at))
    return at


def test_a_subscriber_that_is_behind_as_its_bus_leaves_a_lost_cell_goes_on(lab):
    site, bus = site_before_a_cut(lab)
    watches = [site.watch("--buses", bus) for _ in range(12)]
    wait_for(lambda: all(watch.records() for watch in watches), "records")
    at = cut_soon(site)
    site.kill(*site.role("estimator", cell=1))
    for moment, action in (at - 0.3, signal.SIGSTOP), (at + 1.3, signal.SIGCONT):
        time.sleep(max(0, moment - time.time()))
        for watch in watches:
            watch.process.send_signal(action)
    time.sleep(4)
    hung = sum(time_of(watch.records()[-1]) < at + 2 for watch in watches)
    promise(not hung, f"{hung} of 12 have had no record since the cut")


def test_no_estimate_is_lost_untold_as_a_bus_leaves_a_lost_cell(lab):
    site, bus = site_before_a_cut(lab)
    feeds = [site.watch("--buses", bus, "--corrections").records for _ in range(8)]
    feeds += [site.stream(Api(site, name).open("live", buses=bus, corrections="true")).copy
              for name in site.role("gateway")]
    wait_for(lambda: all(feed() for feed in feeds), "records")
    at = cut_soon(site)
    time.sleep(max(0, at - 0.05 - time.time()))
    for name in site.role("estimator", cell=1):
        site.pause(name)
    time.sleep(18)  # A notice may wait until voting has ended.
    published = {one["time"] for one in site.history(at, at + 3, "--buses", bus) if one["buses"]}
    assert len(published) > 2 * site.rate
    untold = sum(bool(published - {one["time"] for one in estimates(feed())})
                 and not any(one["type"] == "missed_corrections" for one in feed()) for feed in feeds)
    promise(not untold, f"{untold} of 10 subscribers lack estimates, and are told of none")


def test_history_is_unknown_only_through_a_power_cut(lab):
    """Disks that were put back to the moment of the cut would look the same."""
    site = lab.wired().begin()
    stores, first = site.role("store"), site.role("estimator")[0]
    site.kill(*site.nodes)
    cut = time.time()
    time.sleep(14)
    site.start(*site.nodes.keys() - stores)
    resumed = time_of(site.feed.next(lambda one: time_of(one) > cut + 14))
    time.sleep(3)
    site.running[first].terminate()
    site.running[first].wait()
    site.start(first, *stores)
    site.wait_ready()
    promise(soon(lambda: site.query("history", resumed, resumed + 3).returncode == 0, 10),
            "history may be incomplete after the outage")
    promise(site.query("history", cut + 8, cut + 12).returncode == 3, "the outage passes for idle")


def test_estimators_with_the_right_time_start_among_wrong_clocks_and_slow_stations(lab):
    site = lab.wired(chain(9), apart=[1], rate=20, **USUAL_TIMES)
    site.give_clocks(*site.role("store", "concentrator"))(1)
    site.meters[2].behind = 3
    site.start(*site.nodes)
    feed = site.watch()
    promise(soon(lambda: estimates(feed.records()), 12), "there is no estimate after 12 s")


def test_a_majority_that_is_cut_off_with_few_concentrators_names_all_that_it_lacks(lab):
    site = lab.wired(chain(9), pushing=range(4, 10), **USUAL_TIMES).begin()
    corrections = site.watch("--corrections")
    site.cut(site.role("estimator")[:3], [*site.role("estimator")[3:], "concentrator-1", "concentrator-2"])
    time.sleep(2)
    records = estimates(firsts(following(site.feed, 3)))
    lab.heal()
    assert len(records) > 2 * site.rate
    for record in records:
        missing = {one["station"] for one in record["measurements"] if one["verdict"] == "missing"}
        assert len(missing) > 3
        # A station reads its own bus, and the currents to the two beside it.
        seen = {bus + step for bus in set(range(1, 10)) - missing for step in (-1, 0, 1)}
        valued = {one["bus"] for one in record["buses"] if one["status"] != "unobservable"}
        assert valued == seen - {0, 10}

    def uncorrected():
        whole = {one["time"] for one in estimates(corrections.records()) if not lacks_a_station(one)}
        return {one["time"] for one in records} - whole

    promise(soon(lambda: not uncorrected(), 12), "some were never corrected")
