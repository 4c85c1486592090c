"""The cluster's time, and statements that nothing is missing."""

import signal
import time
from itertools import islice

import pytest
from asking import line, promise_estimates_lack, report, running, scada_api
from harness import wait_for
from http_client import Api, operator_api
from lab import USUAL_TIMES, estimates, firsts, following, let_pass, promise, shell, soon, time_of
from meridian import Estimate, Site, Subscription


def test_history_tells_of_estimates_that_went_with_their_estimators_disks(lab):
    site = running(lab)
    estimators, stores = site.role("estimator"), site.role("store")
    site.kill(*estimators[3:])
    time.sleep(10)
    site.kill(*stores)
    published = wait_for(lambda: estimates(following(site.feed, 2)), "estimates")
    site.wipe(*estimators[:3])
    site.start(*stores, *estimators)

    def hides_them():
        done = site.query("history", time_of(published[0]), time_of(published[-1]) + 0.05)
        return done.returncode == 0 and not done.stdout

    promise(not soon(hides_them, 45), f"it lacks {len(published)} published estimates, and exits with 0")


@pytest.mark.parametrize("api_of", [scada_api, operator_api])
def test_an_estimate_has_the_first_report_or_says_that_it_may_not(lab, api_of):
    site = running(lab)
    api, stores = api_of(site), site.role("store")
    site.kill(*stores[3:])
    site.cut(site.role("estimator"), stores)
    time.sleep(4)  # Until those links close, the stores still get through on them.
    report(api, line(1, 2, False))
    site.kill(*stores[:2])
    site.wipe(stores[2])
    site.start(*stores[2:])
    lab.heal()
    time.sleep(5)
    promise_estimates_lack(
        site, lambda one: "switching" not in one and not one["measurements"] and "no report and no doubt")


def test_three_clocks_that_step_a_little_ahead_darken_no_estimate(lab):
    site = lab.wired(rate=20, **USUAL_TIMES)
    set_ahead = site.give_clocks(*site.role("estimator")[:3])
    site.begin()
    time.sleep(3)
    set_ahead(0.1)
    time.sleep(6)
    records = firsts(following(site.feed, 3))
    dark = sum(one["type"] != "estimate" or one["counts"]["unobservable"] > 0 for one in records)
    promise(dark < len(records) / 4, f"{dark} of {len(records)} first records have no values")


def test_machines_that_boot_with_wrong_clocks_do_not_outvote_a_proven_time(lab):
    site = lab.wired()
    booting = [*site.role("estimator")[2:], *site.role("store")[2:], "concentrator-3"]
    set_ahead = site.give_clocks(*booting)
    site.begin().kill(*booting)
    set_ahead(5)
    site.cut(booting, site.nodes.keys() - booting)
    site.start(*booting)
    time.sleep(6)
    lab.heal()

    def is_ahead():
        return time_of({"time": site.report("estimator-1")["cluster_clock"]}) > time.time() + 1

    promise(not soon(is_ahead, 30), "an estimator with a right clock has taken their time")


def test_status_counts_no_station_as_usable_before_it_has_sent(lab):
    site = lab.simulated()
    site.start(*site.nodes)
    usable = soon(lambda: (site.status().get("stations") or {}).get("usable"), 30)
    promise(not usable, f"it counts {usable}")


def test_a_gateway_that_paused_does_not_blame_its_subscriber(lab):
    site = running(lab)
    records = site.stream(Api(site).open("live"))
    wait_for(lambda: estimates(records), "the stream")
    site.pause("gateway-1")
    time.sleep(6)
    site.resume("gateway-1")
    blame = soon(lambda: [one for one in records if "subscriber" in one.get("reason", "")], 15)
    promise(not blame, blame[:1])


def hides(site, published):
    done = site.query("history", time_of(published[0]), time_of(published[-1]) + 0.05)
    return done.returncode == 0 and not done.stdout


@pytest.mark.parametrize("restarts_again", [False, True])
def test_an_estimator_with_an_empty_disk_does_not_vouch_for_history(lab, restarts_again):
    site = running(lab)
    estimators, stores = site.role("estimator"), site.role("store")[2:]
    site.kill(*stores, *estimators[3:])
    published = wait_for(lambda: estimates(following(site.feed, 2)), "estimates")
    time.sleep(17)  # Until the two that return can't learn them.
    site.start(*estimators[3:])
    wait_for(lambda: site.says("voting", *estimators), "their votes")
    site.wipe(estimators[2])
    site.start(estimators[2])
    wait_for(lambda: site.says("voting", *estimators), "its votes")
    if restarts_again:
        site.restart(estimators[2])
        wait_for(lambda: site.says("voting", *estimators), "its votes again")
    site.kill(*estimators[:2])
    site.start(*stores)
    promise(not soon(lambda: hides(site, published), 15), "history lacks them, and exits with 0")


def test_history_tells_of_estimates_that_went_with_three_disks_in_turn(lab):
    site = running(lab)
    estimators, stores = site.role("estimator"), site.role("store")
    time.sleep(3)  # Until the stores have an account on their disks.
    site.kill(*stores, *estimators[3:])
    published = wait_for(lambda: estimates(following(site.feed, 2), time.time() - 1), "estimates")
    site.start(*estimators[3:])
    for name in estimators[:3]:
        wait_for(lambda: site.says("voting", *estimators), "their votes")
        site.wipe(name)
        site.start(name)
    wait_for(lambda: site.says("voting", *estimators), "their votes")
    site.start(*stores)
    promise(not soon(lambda: hides(site, published), 15), "history lacks them, and exits with 0")


def test_one_estimators_unreadable_file_puts_no_history_in_doubt(lab):
    site = running(lab)
    start, end = let_pass(1)
    site.kill("estimator-1")
    (site.folder / f"data/estimator-1/{int(start * site.rate):012}-0.unsaved").mkdir()
    site.start("estimator-1")
    wait_for(lambda: site.says("voting", "estimator-1"), "its votes")
    time.sleep(2)
    promise(soon(lambda: site.query("history", start, end).returncode == 0, 40), "it stays in doubt")


def test_history_behind_a_congested_link_is_whole_or_says_so(lab):
    lab.needs("tc")
    site = lab.simulated("--buses", 300).begin()
    for words in ("ip link set lo mtu 1500", "tc qdisc add dev lo root handle 1: htb",
                  "tc class add dev lo parent 1: classid 1:10 htb rate 300kbit quantum 1500",
                  "tc qdisc add dev lo parent 1:10 bfifo limit 15000"):
        shell(words)
    groups = ",".join(str(site._group(name)) for name in site.role("estimator"))
    ports = ",".join(str(site.nodes[name]["link_port"]) for name in site.role("store"))
    lab.firewall(f'meta skgid {{ {groups} }} tcp dport {{ {ports} }} meta priority set 1:10 ;')

    def lacked():
        end = time.time() - 3
        done = site.query("history", end - 1, end, "--buses", "none")
        published = estimates(site.feed.records(), end - 0.9, end - 0.1)
        return done.returncode == 0 and [one["time"] for one in published if one["time"] not in done.stdout]

    promise(not (times := soon(lacked, 25)), f"history lacks {times}, and exits with 0")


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


def test_a_slow_subscriber_gets_no_old_estimate_as_if_it_were_on_time(lab):
    site = running(lab, **USUAL_TIMES)
    with Subscription(Site.load(site.folder)) as feed:
        assert any(type(one) is Estimate and not one.overdue for one in islice(feed, 300))
        for _ in range(10):
            record = next(feed)
            age_s = time.time() - record.time.timestamp()
            promise(type(record) is not Estimate or record.overdue or age_s < 1,
                    f"it is {age_s:.1f} s old")
            time.sleep(0.5)


def test_an_orderly_stop_of_three_estimators_leaves_no_doubt_in_the_history(lab):
    site = running(lab)
    start, stopped = time.time(), site.role("estimator")[:3]
    time.sleep(1)
    for name in stopped:
        site.running[name].terminate()
    assert [site.running[name].wait() for name in stopped] == [0, 0, 0]
    site.start(*stopped)
    site.feed.next()
    end = time.time()

    def doubts():
        done = site.query("history", start, end)
        return done.returncode and done.stderr

    time.sleep(13)  # No later version can then be made.
    promise(soon(lambda: not doubts(), 5), doubts())


def test_a_run_with_no_stations_leaves_no_doubt_in_the_history(lab):
    site = running(lab)
    start, end = let_pass(2)
    for is_silent in (True, False):
        for name in site.nodes:
            site.running[name].terminate()
        assert not any([site.running[name].wait() for name in site.nodes])
        for meter in site.meters.values():
            meter.silent = is_silent
        site.start(*site.nodes)
        promise(soon(lambda: site.query("history", start, end).returncode == 0, 30), "it stays in doubt")


def test_estimators_restart_while_two_others_disks_stall(lab):
    site = running(lab)
    estimators = site.role("estimator")
    lab.hang_disks(*map(site.running.get, estimators[3:]))
    time.sleep(5)
    site.restart(*estimators[:3])
    start = time.time()
    promise(soon(lambda: estimates(site.feed.records(), start), 11), "there are no estimates after 11 s")


def test_watch_marks_the_estimates_that_it_writes_after_their_deadline(lab):
    site = running(lab, **USUAL_TIMES)
    watch = site.watch()
    watch.next(lambda one: "overdue" not in one, "an estimate on time")

    def read_late():
        watch.process.send_signal(signal.SIGSTOP)
        start = time.time() + 0.1
        time.sleep(1.2)
        end = time.time() - 0.5
        watch.process.send_signal(signal.SIGCONT)
        watch.next(lambda one: time_of(one) > end, "a later estimate")
        return estimates(firsts(watch.records()), start, end)

    promise(all(one.get("overdue") for one in wait_for(read_late, "late estimates")), "they have no mark")
