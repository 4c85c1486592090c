"""What subscribers get, or are told, when clocks are wrong and gateways are lost, cut off or replaced."""

import json
import shutil
import signal
import socket
import threading
import time
from datetime import UTC, datetime
from itertools import islice

import meridian as client
import pytest
from circuit import chain, iso
from harness import wait_for
from http_client import Api
from lab import USUAL_TIMES, edit_rows, estimates, firsts, is_whole, let_pass, promise, time_of


def gateway_feed(site, gateway, **query):
    """What that gateway itself gives, with no client that could go elsewhere."""
    return site.stream(Api(site, gateway).open("live", **query))


def site_with_a_relay(lab, **options):
    site = lab.wired(None, "--gateways", 3, **options)
    site.make_relay("gateway-3")
    return site


def delivers(site, gateway):
    before = site.report(gateway)["estimates"]
    return wait_for(lambda: site.report(gateway)["estimates"] > before + 10, f"estimates at {gateway}")


def test_a_relay_goes_by_the_clusters_time(lab):
    site = site_with_a_relay(lab)
    set_ahead = site.give_clocks("gateway-3")
    delivers(site.begin(), "gateway-3")

    def lead_s():
        report = site.report("gateway-3")
        own, clusters = (datetime.fromisoformat(report[name]) for name in ("clock", "cluster_clock"))
        return (own - clusters).total_seconds()

    for seconds in 0.5, 3600:
        set_ahead(seconds)
        wait_for(lambda: abs(lead_s() - seconds) < 0.1, "it to set its own clock aside")
        delivers(site, "gateway-3")


@pytest.mark.parametrize("ahead_s", [20, 3600])
def test_estimators_that_start_with_their_clocks_ahead_never_take_the_feed_back_in_time(lab, ahead_s):
    site = lab.wired()
    three = site.role("estimator")[:3]
    set_ahead = site.give_clocks(*three)
    site.begin().kill(*three)
    set_ahead(ahead_s)
    site.start(*three)
    started = time.time()
    wait_for(lambda: estimates(site.feed.records(), started), "estimates")
    assert time_of(firsts(site.feed.records())[-1]) < time.time() + 1
    set_ahead(0)
    later = time.time() + 3
    wait_for(lambda: estimates(site.feed.records(), later), "estimates once the clocks are right")
    times = list(map(time_of, firsts(site.feed.records())))
    assert times == sorted(set(times)) and times[-1] < time.time() + 1


def test_estimators_whose_clocks_most_machines_contradict_wait_though_no_station_sends(lab):
    site = lab.simulated()
    set_ahead = site.give_clocks(*site.role("estimator"))
    set_ahead(60)
    site.launch(*site.nodes)
    feed = site.watch()
    wait_for(lambda: any(one["by"] != "client" for one in feed.records() if one["type"] == "skipped")
             or estimates(feed.records()), "a gateway's first record")
    assert not estimates(feed.records())
    set_ahead(0)
    site.simulate()
    wait_for(lambda: estimates(feed.records()), "estimates")
    times = list(map(time_of, firsts(feed.records())))
    assert times == sorted(set(times)) and times[-1] < time.time() + 1


def test_a_site_that_starts_with_its_estimators_ahead_and_no_stations_never_goes_back_in_time(lab):
    site = lab.simulated(**USUAL_TIMES)
    set_ahead = site.give_clocks(*site.role("estimator"))
    set_ahead(60)
    site.start(*site.nodes)
    feed = site.watch()
    time.sleep(8)  # They would have begun to vote after 4 s.
    set_ahead(0)
    site.simulate()
    later = time.time()
    wait_for(lambda: estimates(feed.records(), later, time.time()), "estimates of the present")
    times = list(map(time_of, firsts(feed.records())))
    assert times == sorted(set(times))


def test_a_gateway_that_boots_with_its_clock_ahead_leaves_no_http_stream_silent(lab):
    site = lab.wired()
    site.give_clocks("gateway-1")(3600)
    site.start("gateway-1")
    records = gateway_feed(site, "gateway-1")
    wait_for(lambda: records, "a skip by its own clock")
    site.launch(*site.nodes.keys() - {"gateway-1"})
    site.wait_ready()
    wait_for(lambda: records[-1]["type"] == "ended", "the stream to end rather than go back in time")
    records = gateway_feed(site, "gateway-1")
    wait_for(lambda: estimates(records), "estimates on a new stream")


def test_every_kind_of_subscriber_is_told_of_corrections_that_its_gateway_missed(lab):
    site = site_with_a_relay(lab, apart=[1])
    site.begin().meters[1].behind = round(1.5 * site.rate)
    site.kill("gateway-2")
    direct, relayed = (gateway_feed(site, name, corrections="true") for name in ("gateway-1", "gateway-3"))
    wait_for(lambda: all(any(one.get("correction") for one in got) for got in (direct, relayed)),
             "corrections")
    with client.Subscription(client.Site.load(site.folder), on_correction=lambda _: None) as feed:
        wait_for(lambda: isinstance(next(feed), client.Estimate), "an estimate")
        site.pause("gateway-1")
        time.sleep(8)
        site.resume("gateway-1")
        wait_for(lambda: [next(feed) for _ in range(10)] and feed.missed_corrections, "a notice in Python")
    for name, read in ("HTTP", direct.copy), ("the relay", relayed.copy), ("watch", site.feed.records):
        wait_for(lambda: any(one["type"] == "missed_corrections" for one in read()), f"a notice from {name}")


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


def test_a_subscriber_is_told_of_corrections_that_were_made_while_all_gateways_were_down(lab):
    site = site_with_corrections(lab)
    start = time.time()
    site.kill(*site.role("gateway"))
    time.sleep(7)
    site.start(*site.role("gateway"))
    time.sleep(4)  # For the span's last corrections to reach history.
    wait_for(lambda: told_of(records := site.feed.records())
             or not versions_lacked(site, records, start - 1, start + 5), "every version, or a notice")


def test_both_clients_take_each_cell_from_the_gateway_that_has_it(lab):
    site = lab.wired(chain(40), "--cells", 2).begin()
    for number in 1, 2:
        site.cut([f"gateway-{number}"], site.role("estimator", cell=number))
    start = time.time() + 3
    wait_for(lambda: sum(is_whole(one) for one in firsts(site.feed.records()) if time_of(one) > start) > 10,
             "records with both cells")
    with client.Subscription(client.Site.load(site.folder)) as feed:
        def whole():
            records = [next(feed) for _ in range(20)]
            return sum(isinstance(one, client.Estimate) and len(one.bus) == 40 for one in records)

        wait_for(lambda: whole() > 10, "records with both cells in Python")


def test_an_http_stream_follows_its_bus_out_of_a_lost_cell(lab):
    site = lab.wired(chain(40), "--cells", 2).begin()
    site.stage("swapped",
               lambda model: edit_rows(model / "cells.csv", lambda row: {"cell": 3 - int(row["cell"])}))
    records = gateway_feed(site, "gateway-1", buses=1)
    (cell,) = wait_for(lambda: estimates(records), "an estimate")[0]["cells"]
    site.kill(*site.role("estimator", cell=cell["cell"])[:3])
    site.activate_without_notice("swapped")
    moved = time.time()
    wait_for(lambda: estimates(records, moved), "estimates from the other cell")
    times = list(map(time_of, records[:]))
    assert max(later - earlier for earlier, later in zip(times, times[1:])) < 1.5 / site.rate


def test_both_clients_follow_a_bus_into_a_lost_cell(lab):
    site = lab.wired(chain(40), "--cells", 2).begin()
    site.stage("swapped",
               lambda model: edit_rows(model / "cells.csv", lambda row: {"cell": 3 - int(row["cell"])}))
    watch = site.watch("--buses", 1)
    (cell,) = wait_for(lambda: estimates(watch.records()), "an estimate")[0]["cells"]
    lost = "no majority of estimators reachable"
    with client.Subscription(client.Site.load(site.folder), client.Filter(buses=[1])) as feed:
        wait_for(lambda: isinstance(next(feed), client.Estimate), "an estimate in Python")
        site.kill(*site.role("estimator", cell=3 - cell["cell"])[:3])
        site.activate_without_notice("swapped")
        wait_for(lambda: lost in [getattr(next(feed), "reason", "") for _ in range(10)], "the true reason")
    wait_for(lambda: lost in [one.get("reason") for one in watch.records()], "the true reason in C++")


def test_an_http_stream_gets_the_corrections_of_the_cell_that_its_bus_has_left(lab):
    site = lab.wired(chain(40), "--cells", 2, apart=[1])
    site.begin().meters[1].behind = 3 * site.rate
    site.stage("swapped",
               lambda model: edit_rows(model / "cells.csv", lambda row: {"cell": 3 - int(row["cell"])}))
    records = gateway_feed(site, "gateway-1", buses=1, corrections="true")

    def corrected(*span):
        return [one for one in estimates(records, *span) if one["version"] > 1]

    model = wait_for(corrected, "a correction")[0]["model"]
    site.activate_without_notice("swapped")
    moved = wait_for(lambda: [time_of(one) for one in estimates(records) if one["model"] != model], "the cut")
    wait_for(lambda: told_of(records) or corrected(moved[0] - 1, moved[0] - 0.2), "a correction from before")


def test_a_python_subscriber_does_not_take_its_own_pause_for_its_gateways_silence(lab, caplog):
    site = lab.wired().begin()
    with client.Subscription(client.Site.load(site.folder)) as feed:
        wait_for(lambda: isinstance(next(feed), client.Estimate), "an estimate")
        time.sleep(0.6)
        next(feed)  # Which leaves some that are ready.
        caplog.clear()
        time.sleep(1.6)
        next(feed)
    assert "gone silent" not in caplog.text


def test_a_python_subscriber_takes_up_its_renewed_certificate_before_the_old_is_retired(lab):
    site = lab.wired().begin()
    with client.Subscription(client.Site.load(site.folder, "viewer")) as feed:
        def links():
            next(feed)
            stripe, = feed._stripes.values()
            return {source.link for source in stripe._sources if source.has_offered}

        wait_for(lambda: len(links()) == 2, "two links")
        old = links()
        site.run("credential renew", "viewer")
        wait_for(lambda: links() - old, "a new link")


def test_a_python_subscriber_goes_on_with_its_credential_while_the_file_is_half_copied(lab):
    site = lab.wired().begin()
    whole = client.Site.load(site.folder, "viewer").credential.read_bytes()
    (own := lab.folder / "own.pem").write_bytes(whole)
    with client.Subscription(client.Site.load(site.folder, str(own)), first_gateway="gateway-1") as feed:
        wait_for(lambda: isinstance(next(feed), client.Estimate), "an estimate")
        own.write_bytes(whole[:200])
        site.kill(*site.role("gateway"))
        site.start("gateway-2")
        back = datetime.now(UTC)
        wait_for(lambda: any(isinstance(one, client.Estimate) and one.time > back
                             for one in islice(feed, 10)), "estimates on a new link")


def test_a_relay_and_pythons_archive_find_gateways_that_were_replaced_together(lab):
    site = site_with_a_relay(lab).begin()
    span = [datetime.fromtimestamp(second, UTC) for second in let_pass(1)]
    gateways = ["gateway-1", "gateway-2"]
    site.wipe(*gateways)
    for name in gateways:
        site.run("roster replace", name, "--first-port", 7000 + 10 * site.nodes[name]["id"])
    site.start(*gateways)
    delivers(site, "gateway-3")
    site.kill("gateway-3")
    assert client.Archive(client.Site.load(site.folder)).readings(*span, [1], allow_incomplete=True)


def test_pythons_archive_gives_up_on_a_name_after_its_timeout(lab, monkeypatch):
    site = lab.wired().begin()
    span = [datetime.fromtimestamp(second, UTC) for second in let_pass(1)]
    look_up, is_over, failed = socket.getaddrinfo, threading.Event(), threading.Event()
    lab.callback(is_over.set)

    def silent_look_up(host, *more, **options):
        if host != "silent.test":
            return look_up(host, *more, **options)
        is_over.wait(20)
        failed.set()
        raise socket.gaierror(socket.EAI_AGAIN)

    monkeypatch.setattr(socket, "getaddrinfo", silent_look_up)
    archive = client.Archive(client.Site.load(site.folder), ["http://silent.test", Api(site).address], 5)
    assert archive.readings(*span, [1], allow_incomplete=True)
    assert not failed.is_set(), "it waited for the name server"


def test_an_unknown_bus_is_refused_though_the_client_started_first(lab):
    site = lab.wired()
    watch = site.watch("--buses", "1,999")
    wait_for(watch.records, "skips in its own name")
    site.begin()
    wait_for(watch.process.poll, "it to be refused")
    assert not estimates(watch.records())


def test_frames_are_due_at_a_relay_whose_clock_is_behind(lab):
    site = site_with_a_relay(lab)
    site.give_clocks("gateway-3")(-600)
    delivers(site.begin(), "gateway-3")
    start, end = let_pass(1)
    row = Api(site, "gateway-3").get("completeness", **{"from": iso(start), "to": iso(end)})["stations"][0]
    assert row["due"] == site.rate


def test_a_pause_as_the_gateways_freeze_leaves_no_clients_skips_late(lab):
    site = lab.wired().begin()
    with client.Subscription(client.Site.load(site.folder)) as feed:
        wait_for(lambda: isinstance(next(feed), client.Estimate), "an estimate in Python")
        site.feed.process.send_signal(signal.SIGSTOP)
        lab.callback(site.feed.process.send_signal, signal.SIGCONT)
        time.sleep(0.5)
        for gateway in site.role("gateway"):
            site.pause(gateway)
        time.sleep(6)
        site.feed.process.send_signal(signal.SIGCONT)
        wait_for(lambda: any(time.time() - next(feed).time.timestamp() < 3 for _ in range(20)),
                 "Python's skips to catch up")
    wait_for(lambda: time.time() - time_of(site.feed.records()[-1]) < 3, "the skips of watch to catch up")


def test_only_a_gateway_that_has_the_latest_model_can_refuse_a_bus(lab):
    site = lab.wired(chain(3), "--gateways", 3).begin()
    older = shutil.copytree(site.folder, site.logs / "older", ignore=shutil.ignore_patterns("data"))
    site.feed.process.kill()
    site.cut(["gateway-3"], [name for name in site.nodes if name != "gateway-3"])
    site.feed = site.watch("--gateway", "gateway-1")
    site.stage("longer", lambda model: (model / "grid.m").write_text(chain(4).case()))
    site.change_model("model activate", "longer")
    watch = site.watch("--buses", 4, "--gateway", "gateway-3")
    wait_for(lambda: estimates(watch.records()) or watch.process.poll() is not None, "an answer")
    assert estimates(watch.records())
    for folder in site.folder, older:
        with client.Subscription(client.Site.load(folder), client.Filter(buses=[4]),
                                 first_gateway="gateway-3") as feed:
            wait_for(lambda: isinstance(next(feed), client.Estimate), "an estimate in Python")
    site.kill("gateway-2")
    assert "no bus 5" in site.run("watch", "--buses", 5, "--seconds", 30, check=False).stderr
    with client.Subscription(client.Site.load(site.folder), client.Filter(buses=[5])) as feed:
        with pytest.raises(client.Refused, match="no bus 5"):
            list(islice(feed, 300))


def test_an_http_subscriber_goes_on_at_another_gateway_with_no_gap(lab):
    site = lab.wired().begin()
    other, first = Api(site, "gateway-2"), site.stream(Api(site).open("live"))
    wait_for(lambda: estimates(first), "estimates")
    site.kill("gateway-1")
    wait_for(lambda: {"type": "ended"} in first, "the stream's end")
    due = time_of(firsts(first)[-1]) + 1 / site.rate
    time.sleep(0.5)
    answer = other.open("live", **{"from": iso(due)})
    promise(answer.status == 200, "it can't say where to go on")
    gap = time_of(json.loads(answer.readline())) - due
    promise(abs(gap) < 0.01, f"it lacks {gap:.1f} s")


def test_more_http_streams_than_feeds_resume_and_get_each_timestamp_once(lab):
    site = lab.wired().begin()
    api, streams = Api(site), []
    for _ in range(70):
        due = round((time.time() - 0.5) * site.rate)
        streams.append((due, site.stream(api.open("live", **{"from": iso(due / site.rate)}))))
        wait_for(lambda: firsts(streams[-1][1]), "its first record")
    time.sleep(3)
    for due, records in streams:
        slots = [round(time_of(record) * site.rate) for record in firsts(records)]
        assert len(slots) > 2 * site.rate and slots == list(range(due, due + len(slots)))
    assert api.open("live", **{"from": iso(time.time() - 100)}).status == 400


def test_a_stale_gateway_ends_no_client_while_another_is_slow_to_answer(lab):
    site = lab.wired(chain(3)).begin()
    older = shutil.copytree(site.folder, site.logs / "older", ignore=shutil.ignore_patterns("data"))
    site.feed.process.kill()
    site.cut(["gateway-2"], site.nodes.keys() - {"gateway-2"})
    site.feed = site.watch("--gateway", "gateway-1")
    site.stage("longer", lambda model: (model / "grid.m").write_text(chain(4).case()))
    site.change_model("model activate", "longer")
    slow = site.running["gateway-1"]
    slow.send_signal(signal.SIGSTOP)
    threading.Timer(1.5, slow.send_signal, [signal.SIGCONT]).start()
    try:
        with client.Subscription(client.Site.load(older), client.Filter(buses=[4])) as feed:
            wait_for(lambda: isinstance(next(feed), client.Estimate), "an estimate")
    except client.Refused as refusal:
        promise(False, str(refusal))
