"""Fixed bugs that made a read of the archive mislead."""

import json
import shutil
import signal
import struct
import threading
import time
from collections import Counter
from datetime import UTC, datetime

from asking import running
from circuit import LINE, Circuit, iso
from harness import ROOT, meridian, read_rows, wait_for, write_rows
from http_client import Api
from lab import promise, rows_of, soon
from meridian import Archive, Site
from shelves import RATE, WINDOW, saved_span, sealed_window


def present(site, *span):
    """What `completeness` counts, if it has no doubt."""
    done = site.query("completeness", *span, "--stations", 1)
    return not done.returncode and int(rows_of(done)[0]["present"])


def test_a_held_span_past_the_retention_time_is_counted_from_its_frames(lab):
    site = running(lab, rate=RATE)
    _, span = sealed_window(site)
    site.run("hold", "kept", "--from", iso(span[0]), "--to", iso(span[1]))
    site.run("retention", 5, "--summaries", 0)
    promise(not soon(lambda: present(site, *span) > 2 * RATE, 45), "it counts a whole window for two seconds")


def test_a_trend_has_rows_for_a_station_that_was_silent(lab):
    site = running(lab, apart=[3])
    site.meters[3].silent = True
    time.sleep(1)
    rows = rows_of(site.query("trend", *saved_span(site), "--stations", "1,3", "--points", 1))
    assert rows
    promise(any(row["station"] == "3" for row in rows), "nothing tells of its missing frames")


def test_a_trend_gives_buses_and_channels_in_the_same_units(lab):
    site = running(lab)

    def sizes():
        done = site.query("trend", *saved_span(site), "--buses", 1, "--stations", 1, "--channels", "V",
                          "--points", 1, "--units", "si")
        rows = [row for row in rows_of(done) if row["quantity"] == "magnitude" and row["mean"]]
        return len(rows) == 2 and [float(row["mean"]) for row in rows]

    read, estimated = wait_for(sizes, "both series")
    promise(abs(read / estimated - 1) < 0.01, f"one voltage is {read} and {estimated}")


def test_measured_power_does_not_come_from_a_dead_voltage_sensor(lab):
    site = lab.wired(Circuit({(1, 2): LINE}, {2: 80 + 10j}, {1: 1.0}))
    rows = read_rows(site.folder / "channels.csv")
    write_rows(site.folder / "channels.csv", [rows[0] | {"channel": "VDEAD"}, *rows])
    site.meters[1].forge = lambda station, read: {"VDEAD": 0j} | read
    span = [datetime.fromtimestamp(edge, UTC) for edge in saved_span(site.begin())]
    archive = Archive(Site.load(site.folder))
    frame = archive.readings_frame(*span, [1], quantities=["mw"], allow_incomplete=True)
    promise(not (frame["mw", "1/I2"] < 70).any(), f"80 MW are given as {frame['mw', '1/I2'].mean()}")


def test_measured_power_has_no_value_if_the_only_voltage_sensor_is_dead(lab):
    site = running(lab, Circuit({(1, 2): LINE}, {2: 80 + 10j}, {1: 1.0}))
    site.meters[1].forge = lambda station, read: read | {name: 0j for name in read if name[0] == "V"}
    span = [datetime.fromtimestamp(edge, UTC) for edge in saved_span(site)]
    archive = Archive(Site.load(site.folder))
    power = archive.readings_frame(*span, [1], quantities=["mw"], allow_incomplete=True)["mw", "1/I2"]
    promise(len(power) == site.rate and power.isna().all(), f"80 MW are given as {power.mean()}")


def test_history_takes_a_buses_old_and_new_numbers_together(lab):
    def grid(last):
        return Circuit({(1, 2): LINE, (2, last): LINE}, {2: 50 + 9j, last: 50 + 9j}, {1: 1.03}, {1: [2]})

    site = running(lab, grid(3))
    start = saved_span(site)[0]
    site.stage("next", lambda folder: (folder / "grid.m").write_text(grid(30).case()))
    site.change_model("model activate", "next")
    done = site.query("history", start, end := saved_span(site)[1], "--buses", "3,30")
    promise("has no bus" not in done.stderr, done.stderr)
    api, span = Api(site), {"from": iso(start), "to": iso(end), "allow_incomplete": "true"}
    text = api.open("estimates", buses="3,30", **span).read().decode()
    promise('"bus":3,' in text and '"bus":30,' in text, text[:80])
    assert api.open("estimates", buses="3,31", **span).status == 400


def test_http_tells_that_frames_are_provisional(lab):
    site = running(lab, apart=[1])
    api = Api(site)
    site.meters[1].describes = lambda streaming: False
    start, end = site.let_be_saved(1, 1)
    wait_for(lambda: "provisional" in site.query("export", start, end, "--stations", 1).stderr, "the warning")
    answer = api.open("readings", stations=1, **{"from": iso(start), "to": iso(end)})
    promise("provisional" in (str(answer.headers) + answer.read().decode()).lower(), "only `export` says so")

    def ask(path, **more):
        return api.open(path, stations=1, **{"from": iso(start), "to": iso(end)}, **more).read()

    promise(b"provisional" in ask("readings", format="c37118"), "the raw frames have no remark")
    # Each window has a table of its own.
    counts = Counter(slot // WINDOW for slot in range(start * site.rate, end * site.rate)).values()
    for count, tables in Counter(counts).items():
        qualities = struct.pack("<I", count) + bytes([32] * count)
        promise(ask("readings", format="binary").count(qualities) >= tables, "a binary table has no mark")
    for path in "trend", "completeness":
        assert datetime.fromisoformat(json.loads(ask(path))["provisional_from"]).timestamp() == start


def test_a_restored_site_trusts_the_summaries_of_what_was_deleted_before_its_backup(lab):
    site = lab.simulated("--grid", ROOT / "examples/five-buses/grid.raw", rate=RATE).begin()
    _, span = sealed_window(site)
    site.run("retention", 5, "--summaries", 0)
    wait_for(lambda: not site.history(*span) and not rows_of(site.query("export", *span)), "the deletion")
    wait_for(lambda: site.run("backup", site.logs / "backup", check=False).returncode == 0, "a backup")
    before = site.query("trend", *span, "--buses", 1)
    assert before.returncode == 0 and int(rows_of(before)[0]["count"]) > 0
    site.kill(*site.nodes)
    shutil.rmtree(site.folder)
    meridian("restore", site.logs / "backup", site.folder)
    site.start(*site.nodes)
    wait_for(lambda: site.says("caught_up", *site.role("store")), "the stores")

    def is_trusted():
        after = site.query("trend", *span, "--buses", 1)
        assert after.returncode == 3 or after.stdout == before.stdout
        return after.returncode == 0

    promise(soon(lambda: all(is_trusted() for _ in range(10)), 20), "it is doubted")
    assert "may have been deleted" in site.query("export", *span).stderr


def test_a_trend_of_deleted_time_waits_for_stores_that_are_slow(lab):
    def tell_stores(which):
        for name in site.role("store")[:3]:
            site.running[name].send_signal(which)

    site = lab.simulated("--grid", ROOT / "examples/five-buses/grid.raw", rate=RATE).begin()
    _, span = sealed_window(site)
    site.run("retention", 5, "--summaries", 0)
    wait_for(lambda: not site.history(*span), "the deletion")
    before = wait_for(lambda: (done := site.query("trend", *span, "--buses", 1)).returncode == 0 and done,
                      "a trend")
    assert int(rows_of(before)[0]["count"]) > 0
    tell_stores(signal.SIGSTOP)
    resuming = threading.Timer(9, tell_stores, [signal.SIGCONT])
    resuming.start()
    after = site.query("trend", *span, "--buses", 1)
    resuming.join()
    promise((after.returncode, after.stdout) == (0, before.stdout), after.stderr)
