"""The grid's events on running processes: commands, HTTP, the Python client, the webhook and the console."""

import json
import os
import re
import shutil
import subprocess
import sys
import threading
import time
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, HTTPServer


import pytest
from browser import Browser
from harness import ROOT, end, read_rows, wait_for
from http_client import Api, operator_token

PYTHON = ROOT / "python"
sys.path.insert(0, str(PYTHON))
import meridian  # noqa: E402

SCRIPT = "<img src=x onerror=alert(1)>"
ISLAND_RIM, SWING_GREEN = "ff5a4d", "7dff9b"


def start(make_cluster, *options, rate=15):
    cluster = make_cluster("--buses", 300, "--rate", rate, "--seed", 3, *options)
    cluster.up()
    cluster.simulate()
    cluster.wait_ready()
    api = Api(cluster)
    wait_for(lambda: api.get("events")["watching"], "a gateway to watch")
    return cluster


def events(cluster, *options):
    """Nothing unless the answer is whole."""
    done = cluster.run("events", "--json", *options, check=False)
    return [json.loads(line) for line in done.stdout.splitlines()] if done.returncode == 0 else []


def skips_in(feed):
    return [datetime.fromisoformat(one["time"]) for one in feed.records()
            if one["type"] == "skipped" or any("skipped" in cell for cell in one.get("cells", []))]


def needless_gaps(cluster, since, feed):
    """The spans that are called unwatched, though skips in `feed` don't account for all of them."""
    reach = timedelta(seconds=1.3)
    skips = skips_in(feed)

    def is_explained(start, end):
        near = [skip for skip in skips if start - reach < skip < end + reach]
        times = sorted([start, end, *near])
        return near and all(later - earlier < reach for earlier, later in zip(times, times[1:]))

    told = cluster.run("events", "--from", since).stderr
    gaps = re.findall(r"no record.* from (\S+) to (\S+Z)", told)
    return "earlier spans" in told or [gap for gap in gaps
                                       if not is_explained(*map(datetime.fromisoformat, gap))]


def set_limit(cluster, name, high=0.5):
    channels = read_rows(cluster.folder / "channels.csv")
    table = cluster.folder / "alarms.csv"
    table.write_text(f"name,kind,bus,high,severity\n{name},voltage,{channels[0]['bus']},{high},alarm\n")
    cluster.run("alarms", table)
    return table


@pytest.mark.parametrize("cells", [1, 2])
def test_a_trip_reaches_every_interface(make_cluster, cells):
    cluster = start(make_cluster, "--cells", cells)
    watch, feed = cluster.watch("--events"), cluster.watch("--buses", "none")
    feed.next()
    plan = cluster.run("disturb", "generator-trip", "--for", 600).stdout
    told = wait_for(lambda: [one for one in watch.records() if one["kind"] == "generation loss"], "a loss")[0]
    assert re.search(rf"bus {told['bus']}\b", plan)

    def ids(found):
        return [one["id"] for one in found if one["kind"] == "generation loss"]

    now = datetime.now(UTC)
    assert wait_for(lambda: ids(events(cluster, "--buses", told["bus"])), "a whole list") == [told["id"]]
    assert ids(events(cluster, "--kinds", "island,line-trip")) == []
    client = meridian.Events(meridian.Site.load(cluster.folder))
    found = client.between(now - timedelta(hours=1), now, allow_incomplete=True)
    assert ids(found) == [told["id"]] and found.unwatched[0][0] == now - timedelta(hours=1)
    try:
        found = client.between(now, now + timedelta(hours=1))
    except meridian.Incomplete as refusal:
        assert "no gateway watched" in str(refusal) and skips_in(feed)
        wait_for(lambda: not needless_gaps(cluster, now.isoformat(), feed), "skips to account for it")
        found = client.between(now, now + timedelta(hours=1), allow_incomplete=True)
    assert ids(found) == [told["id"]]
    with pytest.raises(meridian.Incomplete, match="no gateway watched"):
        client.between(now - timedelta(hours=2), now - timedelta(hours=1))
    earlier = cluster.run("events", "--from", "-2h", "--to", "-1h")
    assert earlier.stdout == "" and "no record that a gateway watched" in earlier.stderr

    cluster.run("events", "--acknowledge", told["id"], "--note", "Unit 2")
    for api in (Api(cluster, name) for name in cluster.names("gateway")):
        wait_for(lambda: ids(one for one in api.get("events")["events"] if "acknowledged" in one), "the note")
        assert ids(api.get("events")["events"]) == [told["id"]]
        assert b'meridian_events_last_raised_seconds{kind="generation loss"}' in api.open("/metrics").read()
    assert "no store" in cluster.run("events", "--acknowledge", "nonsense", check=False).stderr


def test_a_trip_is_told_though_the_first_gateway_dies_as_it_happens(make_cluster):
    cluster = start(make_cluster, rate=30)
    first, second = cluster.names("gateway")
    api = Api(cluster, second)

    def last_watched():
        return float(re.search(rb"\nmeridian_events_watched_seconds (.*)", api.open("/metrics").read())[1])

    feed = cluster.watch("--buses", "none", "--gateway", second)
    feed.next()
    cluster.run("disturb", "line-trip", "--for", 600)
    feed.next(lambda one: any(named["reason"] == "branch open" for named in one["measurements"]))
    cluster.kill(first)
    [trip] = wait_for(lambda: events(cluster, "--kinds", "line-trip"), "the trip")
    wait_for(lambda: time.time() - last_watched() < 1, "the second gateway to watch")
    wait_for(lambda: not needless_gaps(cluster, trip["time"], feed), "no gap")
    cluster.start(first)
    cluster.kill(second)
    killed, api = time.time(), Api(cluster, first)
    wait_for(lambda: last_watched() > killed + 5, "the first gateway to take over again")
    wait_for(lambda: not needless_gaps(cluster, trip["time"], feed), "still no gap")
    assert [one["id"] for one in events(cluster, "--kinds", "line-trip")] == [trip["id"]]


def test_no_time_is_unwatched_when_the_first_gateway_is_removed(make_cluster):
    cluster = start(make_cluster, "--gateways", 3)
    first, second, _ = cluster.names("gateway")
    feed = cluster.watch("--buses", "none", "--gateway", second)
    feed.next()
    time.sleep(1.3)  # So that the feed has every skip whose gap reaches into the span.
    since = datetime.now(UTC).isoformat()
    cluster.run("roster remove", first)
    set_limit(cluster, "North")
    wait_for(lambda: events(cluster), "the second gateway's alarm")
    set_limit(cluster, "South")
    wait_for(lambda: len(events(cluster)) == 2, "another, by when it has noted what it watched")
    wait_for(lambda: not needless_gaps(cluster, since, feed), "no gap")


def test_an_event_that_waits_for_the_stores_outlasts_its_gateways(make_cluster, tmp_path):
    cluster = start(make_cluster, rate=30)
    stores, gateways = cluster.names("store"), cluster.names("gateway")
    cluster.kill(*stores)
    # At a bus that is drawn by the time of day, no other may sag with it, and then it is rightly untold.
    (tmp_path / "fault.toml").write_text((ROOT / "scenarios/fault.toml").read_text() + "bus = 274\n")
    cluster.run("disturb", tmp_path / "fault.toml")
    [told] = wait_for(lambda: [one for one in Api(cluster).get("events")["events"] if one["kind"] == "fault"],
                      "the gateway to tell of it")
    cluster.kill(*gateways)
    cluster.start(*gateways, *stores)
    [fault] = wait_for(lambda: events(cluster, "--kinds", "fault"), "the fault")
    assert fault["id"] == told["id"]


def test_an_alarm_keeps_its_id_through_lost_disks_and_gateways(make_cluster):
    cluster = start(make_cluster)
    table = set_limit(cluster, "North")
    [alarm] = wait_for(lambda: events(cluster), "the alarm")
    api = Api(cluster)
    wait_for(lambda: b"meridian_events_unsaved 0" in api.open("/metrics").read(), "three copies")

    stores, gateways = cluster.names("store"), cluster.names("gateway")
    for lost in (stores[:2] + gateways, stores[2:4]):
        cluster.kill(*lost)
        for name in lost:
            shutil.rmtree(cluster.data_folder(name))
        assert [one["id"] for one in events(cluster)] == [alarm["id"]]
        cluster.start(*lost)
        wait_for(lambda: all(cluster.report(name).get("logbook_caught_up") for name in stores), "a catch-up")

    cluster.kill(*stores[2:])
    doubtful = cluster.run("events", check=False)
    assert doubtful.returncode != 0 and "fewer than three" in doubtful.stderr
    cluster.kill(*stores[:2], *gateways)
    cluster.start(*stores, *gateways)
    assert cluster.run("alarms").stdout == table.read_text()
    set_limit(cluster, "South", high=2)
    ended = wait_for(lambda: [one for one in events(cluster) if "ended" in one], "the alarm's end")
    assert [one["id"] for one in events(cluster)] == [ended[0]["id"]] == [alarm["id"]]


def test_a_search_says_that_every_disk_was_lost(make_cluster):
    cluster = start(make_cluster)
    set_limit(cluster, "North")
    wait_for(lambda: events(cluster), "the alarm")
    stores = cluster.names("store")
    cluster.kill(*stores)
    for name in stores:
        shutil.rmtree(cluster.data_folder(name))
    cluster.start(*stores)

    def names_the_loss():
        done = cluster.run("events", check=False)
        assert done.returncode != 0
        return "disks were lost" in done.stderr

    wait_for(names_the_loss, "word of the loss")


def test_only_an_operator_sets_limits_and_only_sound_ones(make_cluster):
    cluster = make_cluster()
    cluster.up()
    table = set_limit(cluster, "North")
    good = table.read_text()
    cluster.run("user add", "guest", "--role", "viewer")
    assert "viewer" in cluster.run("alarms", table, user="guest", check=False).stderr
    table.write_text("kind,bus,low\nvoltage,99999,0.9\n")
    assert "alarms.csv:2: the model has no bus 99999" in cluster.run("alarms", table, check=False).stderr
    assert cluster.run("alarms").stdout == good


def test_the_webhook_tries_again_and_goes_on_after_a_restart(make_cluster, tmp_path):
    posts = []

    class Receiver(BaseHTTPRequestHandler):
        def do_POST(self):
            posts.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
            self.send_response([503, 302, 200][min(len(posts) - 1, 2)])
            self.send_header("Location", "/elsewhere")
            self.end_headers()

    def run_until(condition, what):
        hook = subprocess.Popen([sys.executable, "-m", "meridian.webhook", cluster.folder, "--state", state,
                                 f"http://127.0.0.1:{server.server_port}/"],
                                env=os.environ | {"PYTHONPATH": str(PYTHON), "no_proxy": "127.0.0.1"})
        try:
            wait_for(condition, what)
        finally:
            end(hook)

    cluster, state = start(make_cluster), tmp_path / "place"
    with HTTPServer(("127.0.0.1", 0), Receiver) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        set_limit(cluster, "North")
        run_until(lambda: len(posts) >= 3, "the third attempt")
        assert posts[0] == posts[1] == posts[2] and posts[0]["limit"] == "North"
        set_limit(cluster, "South", high=2)
        wait_for(lambda: any("ended" in one for one in events(cluster)), "the alarm's end")
        run_until(lambda: "ended" in posts[-1], "the end that it missed")
        server.shutdown()


def test_a_follower_gets_the_events_that_a_gateway_logs_just_after_a_long_outage():
    start = datetime.now(UTC) - timedelta(minutes=10)
    event = {"id": "late"} | dict.fromkeys(("raised", "updated", "ended"), start.isoformat())
    answers = iter([{"events": [], "watching": False}, {"events": [event], "watching": True}])

    class Scripted(meridian.Events):
        def __init__(self):
            self._ask = lambda: next(answers) | {"complete": True, "more": 0}

    assert next(Scripted().follow(start, interval_s=0)) == event


def test_a_follower_ends_with_the_saved_version_of_a_provisional_event():
    def version(second, **more):
        return {"id": "one", "updated": f"2027-01-01T00:00:0{second}Z", **more}

    place = meridian.events.Place(datetime(2026, 1, 1, tzinfo=UTC))
    ended = "2027-01-01T00:00:05Z"
    for event, is_news in [(version(1), True), (version(5, provisional=True, ended=ended), True),
                           (version(1), False), (version(3), True), (version(3), False),
                           (version(6, ended=ended), True), (version(7, provisional=True), False)]:
        assert place.is_news(event) == is_news, event
        if is_news:
            place.note(event)


def test_the_console_leads_with_the_grid(make_cluster, tmp_path):
    cluster = start(make_cluster)
    with Browser() as browser:
        browser.open(f"{Api(cluster).address}#token={operator_token(cluster)}")
        browser.wait_text("#condition.good", "no alarms")
        swing = tmp_path / "swing.toml"
        swing.write_text('[[event]]\nwhat = "swing"\nhz = 1.2\n')
        cluster.run("disturb", swing, "--for", 600)
        browser.wait_text("[data-event=oscillation]", "1.20 Hz")
        wait_for(lambda: browser.count_pixels(SWING_GREEN) > 200, "the oscillation's shape")
        cluster.run("disturb", "island", "--for", 600)
        browser.wait_text("#condition.alarm", "island")
        wait_for(lambda: browser.count_pixels(ISLAND_RIM) > 200, "the island's outline")

        set_limit(cluster, SCRIPT)
        browser.wait_text("[data-event=limit]", SCRIPT)
        browser.click("Acknowledge", "[data-event=limit]")
        browser.wait_text("[data-event=limit]", "Acknowledged by tester")
        browser.click("Plots", "[data-event=limit]")
        browser.wait_text("aside", "Voltage, pu")
        browser.wait_text("#freshness", "ARCHIVE")
        assert browser.script_errors() == []


def test_a_thinly_measured_grid_is_green_when_all_is_well(make_cluster):
    cluster = start(make_cluster, "--station-count", 20)
    with Browser() as browser:
        browser.open(Api(cluster).address)
        browser.wait_text("#freshness.good", "LIVE")
        browser.wait_text("#condition.good", "no alarms")
        assert int(browser.text("[data-status=unobservable] b")) > 60
