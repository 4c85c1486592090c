"""Open bugs in the order, timeliness and completeness of what subscribers get."""

import time
from collections import Counter

from circuit import chain
from harness import wait_for
from lab import USUAL_TIMES, estimates, firsts, following, promise, time_of


def reasons(records):
    return dict(Counter(one["reason"] for one in records if one["type"] == "skipped"))


def test_a_site_that_starts_with_its_clocks_ahead_and_no_stations_never_goes_back_in_time(lab):
    site = lab.simulated(**USUAL_TIMES)
    set_ahead = site.give_clocks(*site.role("estimator"))
    set_ahead(60)
    site.launch(*site.nodes)
    feed = site.watch()
    wait_for(lambda: estimates(feed.records()), "estimates")
    set_ahead(0)
    site.simulate()
    time.sleep(6)
    times = list(map(time_of, firsts(feed.records())))
    back = max(earlier - later for earlier, later in zip(times, times[1:]))
    promise(back < 0, f"the feed went back by {back:.1f} s")


def test_a_majority_that_is_cut_off_with_few_concentrators_publishes_no_thin_estimates(lab):
    site = lab.wired(chain(9), pushing=range(4, 10), **USUAL_TIMES).begin()
    site.cut(site.role("estimator")[:3], [*site.role("estimator")[3:], "concentrator-1", "concentrator-2"])
    time.sleep(2)
    records = estimates(firsts(following(site.feed, 3)))
    thin = sum(one["counts"]["unobservable"] > 3 for one in records)
    promise(thin < 5, f"{thin} of {len(records)} estimates lack most stations, which the other two hear")


def test_estimates_go_on_while_all_disks_stall(lab):
    site = lab.wired().begin()
    start = time.time()
    lab.hang_disks(*map(site.running.get, site.role("estimator", "store")))
    time.sleep(9)
    skips = reasons([one for one in firsts(site.feed.records()) if time_of(one) > start])
    promise(sum(skips.values()) < 10, f"skips: {skips}")


def test_retiring_a_users_old_certificate_leaves_no_gap(lab):
    site = lab.wired(rate=60, **USUAL_TIMES).begin()
    watches = [site.watch("--buses", "none", user="viewer") for _ in range(8)]
    lost = 0
    for _ in range(6):
        site.run("credential renew", "viewer")
        time.sleep(2)
        start = time.time()
        site.run("credential retire", "viewer")
        time.sleep(1.5)
        had = {one["time"] for one in estimates(firsts(site.feed.records()), start, start + 1)}
        lost += sum(len(had - {one["time"] for one in estimates(watch.records())}) for watch in watches)
        promise(lost < 4, f"eight subscribers lack {lost} estimates that another user got")
