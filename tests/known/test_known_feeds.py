"""Open bugs in the order, timeliness and completeness of what subscribers get."""

import fcntl
import json
import socket
import subprocess
import time
from collections import Counter
from datetime import UTC, datetime

import meridian as client
from circuit import chain
from harness import BINARY, wait_for
from http_client import Api
from lab import USUAL_TIMES, estimates, following, is_whole, let_pass, promise, shell, soon, time_of


def firsts(records):
    return [one for one in records if "time" in one and not one.get("correction") and not one.get("late")]


def reasons(records):
    return dict(Counter(one["reason"] for one in records if one["type"] == "skipped"))


def gateway_feed(site, gateway, **query):
    """What that gateway itself gives, with no client that could go elsewhere."""
    return site.stream(Api(site, gateway).open("live", **query))


def test_clocks_that_were_ahead_never_take_the_feed_back_in_time(lab):
    site = lab.wired(**USUAL_TIMES)
    set_ahead = site.give_clocks(*site.role("estimator")[:3])
    site.begin()
    set_ahead(5)
    time.sleep(3)
    set_ahead(0)
    time.sleep(8)
    times = list(map(time_of, firsts(site.feed.records())))
    back = max(earlier - later for earlier, later in zip(times, times[1:]))
    promise(back < 0, f"the feed went back by {back:.1f} s")


def test_estimates_resume_once_clocks_are_put_right(lab):
    site = lab.wired(**USUAL_TIMES)
    set_ahead = site.give_clocks(*site.role("estimator")[:3])
    site.begin()
    set_ahead(60)
    time.sleep(3)
    set_ahead(0)
    time.sleep(5)
    watch, start = site.watch(), time.time()
    promise(
        soon(lambda: any("vm" in one["buses"][0] for one in estimates(watch.records(), start, start + 5)), 5),
        "10 s after the clocks are right, there are no estimates")


def test_one_cells_clocks_cost_another_cell_nothing(lab):
    site = lab.wired(chain(40), "--cells", 2, **USUAL_TIMES)
    set_ahead = site.give_clocks(*site.role("estimator", cell=2)[:3])
    records = gateway_feed(site.begin(), "gateway-1", cells=1)
    set_ahead(3600)
    time.sleep(6)
    log = (site.logs / "gateway-1.log").read_text()
    promise(records[-1]["type"] != "ended" and len(estimates(records)) > 50 and "stepped back" not in log,
            f"the gateway hung up on everybody {log.count('stepped back')} times; skips: {reasons(records)}")


def site_with_a_relay(lab, *options, **settings):
    site = lab.wired(chain(40) if options else None, "--gateways", 3, *options, **settings)
    site.make_relay("gateway-3")
    return site


def test_a_relay_goes_by_the_clusters_time(lab):
    site = site_with_a_relay(lab, **USUAL_TIMES)
    set_ahead = site.give_clocks("gateway-3")
    site.begin()

    def skipped():
        before = site.report("gateway-3")
        time.sleep(2)
        return site.report("gateway-3")["skips"] - before["skips"]

    wait_for(lambda: skipped() < 2, "the relay to work")
    set_ahead(0.5)
    time.sleep(3)
    promise((skips := skipped()) < 5, f"with its own clock 0.5 s ahead it skips {skips} timestamps in 2 s")


def test_a_replica_that_hears_too_few_stations_does_not_speak_for_the_site(lab):
    site = lab.simulated("--paths", 1, **USUAL_TIMES).begin()
    east = ["estimator-1", "estimator-2", "concentrator-1"]
    west = ["estimator-3", "estimator-4", "concentrator-2"]
    site.cut(east, west)
    time.sleep(3)
    records = estimates(firsts(following(site.feed, 4)))
    thin = sum(sum(entry["verdict"] == "missing" for entry in one["measurements"]) > 5 for one in records)
    promise(thin < 8, f"{thin} of {len(records)} estimates lack stations that estimator-5 hears")


def test_a_majority_that_is_cut_off_with_few_concentrators_publishes_no_thin_estimates(lab):
    site = lab.wired(chain(9), pushing=range(4, 10), **USUAL_TIMES).begin()
    site.cut(site.role("estimator")[:3], [*site.role("estimator")[3:], "concentrator-1", "concentrator-2"])
    time.sleep(2)
    records = estimates(firsts(following(site.feed, 3)))
    thin = sum(one["counts"]["unobservable"] > 3 for one in records)
    promise(thin < 5, f"{thin} of {len(records)} estimates lack most stations, which the other two hear")


def stand_still(site, names, seconds):
    for name in names:
        site.pause(name)
    time.sleep(seconds)
    for name in names:
        site.resume(name)


def test_a_long_deadline_gives_no_dark_estimates(lab):
    site = lab.wired(rate=60, wait_ms=80, deadline_ms=1500).begin()
    for _ in range(3):
        start = time.time()
        stand_still(site, site.role("estimator")[:3], 1.3)
        time.sleep(4)
        newest = {one["time"]: one for one in estimates(site.feed.records(), start)}
        dark = sum(one["counts"]["unobservable"] == 3 for one in newest.values())
        promise(dark < 4, f"{dark} timestamps stay all dark, though their frames came in time")


def test_skips_give_their_true_reason_under_a_long_deadline(lab):
    site = lab.wired(deadline_ms=5000).begin()
    stand_still(site, site.role("estimator")[:3], 7)
    given = wait_for(lambda: reasons(site.feed.records()), "skips")
    promise(not any("slowly" in reason for reason in given), f"a prompt subscriber is told {given}")


def test_a_silent_slow_station_costs_no_timestamp_under_a_long_wait(lab):
    site = lab.wired(apart=[1], rates={1: 30}, rate=60, wait_ms=180, hop_ms=30, deadline_ms=500).begin()
    site.meters[1].silent = True
    time.sleep(2)
    before = site.report("gateway-1")["skips"]
    time.sleep(3)
    skips = site.report("gateway-1")["skips"] - before
    promise(skips < 18, f"the gateway skips {skips} of 180 timestamps")


def test_estimates_go_on_while_the_estimators_disks_stall(lab):
    site = lab.wired().begin()
    start = time.time()
    lab.hang_disks(*map(site.running.get, site.role("estimator")))
    time.sleep(9)
    skips = reasons([one for one in firsts(site.feed.records()) if time_of(one) > start])
    promise(sum(skips.values()) < 10, f"skips: {skips}")


def site_with_corrections(lab, *options, late_s=1.5, **settings):
    site = lab.wired(None, *options, apart=[1], **settings)
    site.begin().meters[1].behind = round(late_s * site.rate)
    site.feed.next(lambda record: record["version"] > 1, "a correction")
    return site


def versions_lacked(site, records, start, end):
    held = {(one["time"], one["version"]) for one in estimates(records)}
    newest = {one["time"]: one["version"] for one in site.history(start, end, "--buses", "none")}
    assert max(newest.values()) > 1
    return len(newest.items() - held)


def told_of(records):
    return sum(max(one["count"], 1) for one in records if one["type"] == "missed_corrections")


def test_a_subscriber_is_told_of_corrections_that_the_gateways_missed(lab):
    site = site_with_corrections(lab)
    start = time.time()
    site.kill(*site.role("gateway"))
    time.sleep(7)
    site.start(*site.role("gateway"))
    time.sleep(4)
    lacked = versions_lacked(site, site.feed.records(), start - 1, start + 5)
    promise(not lacked or told_of(site.feed.records()), f"it lacks {lacked} versions, and is told of none")


def test_an_http_stream_ends_or_tells_when_it_misses_corrections(lab):
    site = site_with_corrections(lab)
    records = gateway_feed(site, "gateway-1", corrections="true")
    time.sleep(2)
    start = time.time()
    stand_still(site, ["gateway-1"], 9)
    time.sleep(3)
    lacked = versions_lacked(site, records, start - 1, start + 5)
    promise(not lacked or told_of(records) or records[-1]["type"] == "ended",
            f"it lacks {lacked} versions, and goes on without a word")


def test_a_subscriber_that_lacks_nothing_is_told_of_no_missed_corrections(lab):
    site = site_with_corrections(lab, wait_ms=60)
    time.sleep(5)
    start = time.time()
    for gateway in site.role("gateway") * 6:
        stand_still(site, [gateway], 0.3)
        time.sleep(0.8)
    end = time.time()
    time.sleep(3)
    lacked, told = versions_lacked(site, site.feed.records(), start - 3, end), told_of(site.feed.records())
    promise(told <= lacked, f"it lacks {lacked} versions, and is told of {told}")


def test_a_client_takes_each_cell_from_the_gateway_that_has_it(lab):
    site = lab.wired(chain(40), "--cells", 2, **USUAL_TIMES).begin()
    for number in 1, 2:
        site.cut([f"gateway-{number}"], site.role("estimator", cell=number))
    both = site.watch("--two-gateways")
    time.sleep(2)
    assert sum(map(is_whole, following(both, 2))) > 15
    whole = sum(map(is_whole, firsts(following(site.feed, 2))))
    promise(whole > 15,
            f"{whole} of 20 records are whole, though the two gateways have every cell between them")


def test_a_short_pause_of_a_python_subscriber_costs_no_estimate(lab):
    site = lab.wired(rate=60, **USUAL_TIMES).begin()
    with client.Subscription(client.Site.load(site.folder)) as feed:
        wait_for(lambda: isinstance(next(feed), client.Estimate), "an estimate")
        for _ in range(3):
            wait_for(lambda: min(next(feed).age_s() for _ in range(60)) < 0.1, "it to catch up")
            time.sleep(0.1)
            next(feed)  # Which leaves some that are ready.
            time.sleep(1.6)
            skips = sum(isinstance(next(feed), client.Skipped) for _ in range(120))
            promise(skips < 20, f"a pause of 1.6 s turned {skips} estimates into skips")


def test_a_slow_handler_of_corrections_costs_no_estimate(lab):
    site = lab.wired(chain(150), apart=[1], rate=30, wait_ms=40, deadline_ms=250)
    site.begin().meters[1].behind = 3
    slow = subprocess.Popen([BINARY, "watch", site.folder, "--json", "--corrections"], stdout=subprocess.PIPE,
                            bufsize=0)
    lab.callback(slow.kill)
    fcntl.fcntl(slow.stdout, fcntl.F_SETPIPE_SZ, 4096)  # Less than a record, so a pause holds the handler.
    start, due, text = time.time() + 1, time.time() + 2, bytearray()
    while time.time() < start + 14:
        text += slow.stdout.read(1024)
        begun = text[text.rfind(b"\n") + 1:]
        if time.time() > due and len(begun) < 2048 and b'"correction":true' in begun:
            time.sleep(0.7)
            due = time.time() + 1.2
    had = {one["time"] for one in estimates(firsts(site.feed.records()), start)}
    got = map(json.loads, text.splitlines()[:-1])
    lost = sum(one["type"] == "skipped" and one["time"] in had for one in got)
    promise(lost < 8, f"pauses of 0.7 s turned {lost} estimates into skips")


def test_a_subscriber_catches_up_after_its_only_gateway_restarts(lab):
    site = lab.wired(rate=240, wait_ms=80, deadline_ms=1500).begin()
    site.kill("gateway-2")
    time.sleep(2)
    site.restart("gateway-1")
    time.sleep(8)
    direct = gateway_feed(site, "gateway-1", buses="none")
    records = firsts(following(site.feed, 3))
    assert len(estimates(direct)) > 0.9 * len(direct)
    promise(len(estimates(records)) > 0.8 * len(records), f"8 s later it still skips: {reasons(records)}")


def replace_gateways(site):
    """At new ports."""
    gateways = ["gateway-1", "gateway-2"]
    site.wipe(*gateways)
    for name in gateways:
        site.run("roster replace", name, "--first-port", 7000 + 10 * site.nodes[name]["id"])
    site.start(*gateways)
    site.watch().next()


def test_a_relay_finds_gateways_that_were_replaced_together(lab):
    site = site_with_a_relay(lab).begin()
    replace_gateways(site)
    before = site.report("gateway-3")["estimates"]
    promise(soon(lambda: site.report("gateway-3")["estimates"] > before + 10, 12),
            "the relay has no estimates")


def test_pythons_archive_finds_gateways_that_were_replaced(lab):
    site = lab.wired().begin()
    span = [datetime.fromtimestamp(second, UTC) for second in let_pass(1)]
    assert client.Archive(client.Site.load(site.folder)).readings(*span, [1])
    replace_gateways(site)
    try:
        client.Archive(client.Site.load(site.folder)).readings(*span, [1])
    except OSError as error:
        promise(False, repr(error))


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


def test_an_unknown_bus_is_refused_though_the_client_started_first(lab):
    site = lab.wired()
    watch = site.watch("--buses", "1,999")
    time.sleep(4)
    site.begin()
    promise(soon(watch.process.poll, 5),
            f"it has got {len(estimates(watch.records()))} estimates without the bus")


def boot_first_with_its_clock_ahead(site, name):
    set_ahead = site.give_clocks(name)
    set_ahead(3600)
    site.start(name)
    time.sleep(3)
    return set_ahead


def test_a_gateway_that_boots_with_its_clock_ahead_feeds_its_http_streams(lab):
    site = lab.wired()
    boot_first_with_its_clock_ahead(site, "gateway-1")
    records = gateway_feed(site, "gateway-1")
    time.sleep(2)
    site.launch(*site.nodes.keys() - {"gateway-1"})
    site.wait_ready()
    promise(soon(lambda: estimates(records) or records[-1:] == [{"type": "ended"}], 6),
            "the site is ready, and the open stream gets nothing")


def test_one_slow_clock_stops_no_estimates_after_resume(lab):
    site = lab.wired()
    set_ahead = site.give_clocks("estimator-3")
    site.begin().kill(*site.role("estimator"))
    set_ahead(-60)
    site.start(*site.role("estimator")[:3])
    site.run("resume", "--dead", "estimator-4,estimator-5")
    resumed = time.time()
    promise(soon(lambda: estimates(site.feed.records(), resumed), 12), "12 s later there are no estimates")


def test_corrections_do_not_crowd_first_versions_off_a_thin_link(lab):
    lab.needs("tc")
    site = lab.wired(chain(400), apart=[1, 2, 3], **USUAL_TIMES).begin()
    site.feed.process.kill()
    site.kill("gateway-2")
    shell("ip link set lo mtu 1500 gso_max_segs 1")
    shell("tc qdisc add dev lo root handle 1: htb")
    shell("tc class add dev lo parent 1: classid 1:10 htb rate 1gbit")
    watch = site.watch("--corrections")
    watch.next()
    lab.firewall(f"tcp sport {site.nodes['gateway-1']['link_port']} meta priority set 1:10 ;")
    time.sleep(3)
    sent = int(
        subprocess.check_output("tc -s class show dev lo".split(), text=True).split("Sent ")[1].split()[0])
    shell(f"tc class change dev lo parent 1: classid 1:10 htb rate {2 * sent // 3}bps")

    def prompt():
        ages = []
        for _ in range(8):
            time.sleep(0.3)
            ages.append(time.time() - time_of(estimates(firsts(watch.records()))[-1]))
        return sum(age < 0.45 for age in ages)

    assert prompt() >= 7
    for station, frames in (1, 2), (2, 15), (3, 30):
        site.meters[station].behind = frames
    time.sleep(8)
    promise(prompt() >= 6, "with twice the room that they need, first versions no longer come in time")


def test_pythons_archive_does_not_wait_for_a_silent_name_server(lab, monkeypatch):
    site = lab.wired().begin()
    span, look_up = [datetime.fromtimestamp(second, UTC) for second in let_pass(1)], socket.getaddrinfo

    def slow_look_up(host, *more):
        if host != "silent.test":
            return look_up(host, *more)
        time.sleep(5)
        raise socket.gaierror(socket.EAI_AGAIN)

    monkeypatch.setattr(socket, "getaddrinfo", slow_look_up)
    archive = client.Archive(client.Site.load(site.folder), ["http://silent.test", Api(site).address], 1)
    start = time.monotonic()
    assert archive.readings(*span, [1])
    promise((waited := time.monotonic() - start) < 4, f"with a timeout of 1 s it waited {waited:.1f} s")
