"""Open bugs in the cluster's time, and in statements that nothing is missing."""

import time

from asking import running
from lab import estimates, firsts, promise, soon, time_of


def test_a_site_that_starts_with_its_clocks_ahead_and_no_stations_never_goes_back_in_time(lab):
    site = lab.wired()
    site.meters[1].silent = True
    set_ahead = site.give_clocks(*site.nodes)
    set_ahead(600)
    site.start(*site.nodes)
    feed = site.watch()
    soon(lambda: any(time_of(one) > time.time() + 60 for one in firsts(feed.records())), 30)
    set_ahead(0)
    site.meters[1].silent = False
    feed.next(lambda one: time_of(one) < time.time())
    times = list(map(time_of, firsts(feed.records())))
    back = max(earlier - later for earlier, later in zip([0, *times], times))
    promise(back < 0, f"the feed went back by {back:.1f} s")


def test_estimators_restart_while_two_others_disks_stall(lab):
    site = running(lab)
    estimators = site.role("estimator")
    lab.hang_disks(*map(site.running.get, estimators[3:]))
    time.sleep(5)
    site.restart(*estimators[:3])
    start = time.time()
    promise(soon(lambda: estimates(site.feed.records(), start), 11), "there are no estimates after 11 s")
