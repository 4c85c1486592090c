"""No alarm is missed, false, or kept from its readers."""

import json
import os
import re
import socket
import struct
import subprocess
import sys
import time
from dataclasses import replace
from datetime import UTC, datetime, timedelta

import pytest
from asking import await_watching, events, limits_file, report, running, scada_api, set_limits
from circuit import LINE, Circuit, chain, estimate, iso, polar, tripped
from harness import ROOT, meridian, read_rows, wait_for
from http_client import Api
from lab import bus_of, edit_rows, following, promise, soon
from link import Link, counted
from meridian import Events, Site
from substations import Substations

ENTRY = 0xB2  # The message that writes to a logbook.
LOW = {"name": "Low", "kind": "voltage", "low": 0.96}


def sagged(circuit):
    return replace(circuit, plants={bus: 0.9 * voltage for bus, voltage in circuit.plants.items()})


def site_in_alarm(lab):
    site = running(lab, chain(3))
    await_watching(site)
    set_limits(site, LOW)
    site.become(sagged(chain(3)))
    return site, wait_for(lambda: events(site, limit="Low", severity="alarm"), "the alarm")[0]["id"]


def told_of(lab, grid, snapshots, *limits):
    options = ["--alarms", limits_file(lab.folder, *limits)] if limits else []
    results = estimate(lab.folder, [*grid.write(lab.folder), *options], snapshots)
    return results[-1][0], read_rows(lab.folder / "out" / "events.csv")


def test_an_alarm_outlasts_the_notice_that_its_bus_is_contested(lab):
    site = running(lab, Circuit({(1, 2): LINE, (2, 3): LINE}, {2: 50 + 9j}, {1: 1.03}, {1: [2], 2: [1, 3]}))
    site.feed.next(lambda one: bus_of(one, 3)["status"] == "contested")
    await_watching(site)
    set_limits(site, {"name": "High", "kind": "voltage", "bus": 3, "high": 0.9, "delay_s": 6})
    wait_for(lambda: any("ended" in one or one["severity"] == "alarm" for one in events(site, limit="High")),
             "the delay to pass")
    time.sleep(1)
    promise(not soon(lambda: all("ended" in one for one in events(site, limit="High")), 15),
            "the voltage is still outside, and no alarm is open")


def test_a_row_for_another_bus_ends_no_alarm(lab):
    site, alarm = site_in_alarm(lab)
    set_limits(site, LOW, {"name": "Other", "kind": "voltage", "bus": 3, "low": 0.5})
    promise(not soon(lambda: any("ended" in one for one in events(site, id=alarm)), 20),
            "it has ended, with two buses still outside")


def test_a_limits_delay_runs_on_through_a_takeover(lab):
    site = running(lab, chain(3))
    await_watching(site)
    set_limits(site, LOW | {"delay_s": 30})
    site.become(sagged(chain(3)))
    time.sleep(27)
    site.running["gateway-1"].kill()
    time.sleep(6)
    site.become(chain(3))
    promise(soon(lambda: events(site, limit="Low", severity="alarm"), 4), "33 s outside raise no alarm")


@pytest.mark.parametrize("attempt", [1, 2])  # It depends on how soon the gateway is back.
def test_an_alarm_that_falls_due_in_one_gateways_quick_restart_is_told(lab, attempt):
    site = running(lab, grid := chain(3), rate=30)
    await_watching(site)
    set_limits(site, LOW | {"delay_s": 9})
    for told, rest_s in enumerate([9, 15]):
        time.sleep(rest_s)  # Until the standby has stepped back, and any alarm has ended.
        start = time.time() // 2 * 2 + 2.3  # Running delays are noted at even seconds.
        for after_s, step in [(0, lambda: site.become(sagged(grid))), (8, lambda: site.kill("gateway-1")),
                              (10, lambda: site.become(grid)), (10.5, lambda: site.launch("gateway-1"))]:
            time.sleep(max(0, start + after_s - time.time()))
            step()
        promise(soon(lambda: len(events(site, limit="Low", severity="alarm")) > told, 15), "it is untold")


def test_the_last_seconds_of_an_outage_are_not_called_watched(lab):
    site = running(lab)
    await_watching(site)
    api = Api(site)
    site.kill(*site.role("estimator")[:3])
    time.sleep(15)

    def is_called_watched():
        board = json.load(api.open("events", **{"from": iso(time.time() - 4), "to": iso(time.time() - 2)}))
        return board.get("complete") and not board["unwatched"]

    promise(not soon(is_called_watched, 20), "there has been no estimate for 15 s")


def test_an_angle_between_islands_raises_no_alarm(lab):
    grid = Circuit(dict.fromkeys([(1, 2), (2, 3), (3, 4)], LINE), {2: 30 + 5j, 3: 150 + 5j},
                   {1: 1.03, 4: 1.03})
    apart = tripped(grid, (2, 3)).snapshot()
    slipping = [{key: value * polar(1, 0.6 * frame * (key[0] > 2)) for key, value in apart.items()}
                for frame in range(600)]
    _, told = told_of(lab, grid, [grid.snapshot()] * 120 + slipping,
                      {"name": "Apart", "kind": "angle", "bus": 1, "to_bus": 4, "low": -40, "high": 40})
    promise(not (false := [one["text"] for one in told if one["limit"] == "Apart"
                           and one["severity"] == "alarm"]), false)


def test_gaps_raise_no_oscillation_at_a_false_frequency(lab):
    grid = Circuit({(bus, bus + 1): LINE for bus in range(1, 6)}, dict.fromkeys(range(1, 7), 60 + 9j),
                   {1: 1.03, 6: 1.03}, signed=(1, 6))
    swing = [replace(grid, plants={1: polar(1.03, degrees), 6: polar(1.03, -degrees)}).snapshot()
             for frame in range(600) for degrees in [2 * polar(1, 360 * 0.7 * frame / 60).imag]]
    frames = [{} if frame > 1200 and frame % 480 < 120 else swing[frame % 600] for frame in range(6000)]
    hertz = [float(one["hz"]) for one in told_of(lab, grid, frames)[1] if one["kind"] == "oscillation"]
    assert hertz
    promise(all(abs(one - 0.7) < 0.03 for one in hertz), f"a swing at 0.7 Hz is told at {hertz}")


def test_a_mended_ratio_is_not_told_as_a_loss(lab):
    grid = Circuit({(1, 2): LINE, (2, 3): LINE}, {2: 80 + 20j, 3: 160 + 30j}, {1: 1.03}, {2: [1, 3]},
                   signed=(2,))
    site = lab.wired(grid, rate=30)
    site.meters[2].hz = 60.01
    site.meters[2].forge = lambda station, read: read | {"I1": 1.5 * read["I1"]}
    await_watching(site.begin())
    following(site.feed, 6)
    site.stage("mended", lambda folder: edit_rows(
        folder / "channels.csv", lambda row: {"correction_ratio": 1 / 1.5 if row["channel"] == "I1" else 1}))
    site.change_model("model activate", "mended")
    false = soon(lambda: [one["text"] for one in events(site) if "loss" in one["kind"]], 20)
    promise(not false, false)


def test_a_limit_for_every_bus_holds_for_a_split_section(lab):
    lines = dict.fromkeys([(1, 2), (1, 3), (3, 4), (2, 4)], LINE / 2) | {(2, 103): 5 * LINE, (3, 103): 1e-6j}
    grid = Substations(lines, {2: 60 + 9j, 4: 60 + 9j, 103: 180 + 50j}, {1: 1.02})
    site = running(lab, grid)
    set_limits(site, LOW | {"delay_s": 1})
    report(scada_api(site), {"id": "C3", "closed": False})
    site.become(tripped(grid, (3, 103)))
    site.feed.next(lambda one: any(section.get("vm", 1) < 0.95 for section in one.get("sections", [])))
    promise(soon(lambda: events(site, limit="Low", severity="alarm"), 5), "a section is low, with no alarm")


def test_a_closing_coupler_is_not_told_as_a_loss(lab):
    lines = dict.fromkeys([(1, 2), (1, 3), (3, 4), (2, 4)], LINE / 2) | {(2, 103): 2 * LINE, (3, 103): 1e-6j}
    grid = Substations(lines, {2: 60 + 9j, 3: 150 + 9j, 4: 60 + 9j, 103: 180 + 20j}, {1: 1.02, 4: 1.02},
                       {1: [2, 3], 2: [1, 4], 4: [2, 3], 103: []})
    states = tripped(grid, (3, 103)), grid, replace(grid, loads=grid.loads | {103: 0j})
    frames = [state.snapshot() for state in states for _ in range(360)]
    promise(not (false := told_of(lab, states[0], frames[:720])[1]), false)
    [loss] = told_of(lab, states[0], frames)[1]
    assert loss["kind"] == "load loss" and 160 < float(loss["mw"]) < 200


def test_a_site_of_five_frames_a_second_has_frequency_alarms(lab):
    site = running(lab, hz=60.6, rate=5)
    await_watching(site)
    set_limits(site, {"name": "Fast", "kind": "frequency", "high": 60.2, "delay_s": 0})
    promise(soon(lambda: events(site, limit="Fast", severity="alarm"), 5), "60.6 Hz raises no alarm")


def test_python_asks_another_gateway_for_events_if_the_first_lacks_the_stores(lab):
    site = running(lab)
    await_watching(site)
    first, second = Api(site), Api(site, "gateway-2")
    site.cut(["gateway-1"], site.role("store"))
    wait_for(lambda: not first.get("events")["complete"], "the cut to be noticed")
    set_limits(site, LOW)
    site.become(sagged(chain(3)))
    wait_for(lambda: (board := second.get("events"))["complete"] and any(
        one.get("limit") == "Low" for one in board["events"]), "the second gateway to have the alarm")
    now = datetime.now(UTC)
    told = Events(Site.load(site.folder)).between(now - timedelta(minutes=1), now, allow_incomplete=True)
    promise("'Low'" in str(told), "it takes the first gateway's answer, which lacks the alarm")


def test_a_watch_of_events_tells_of_a_later_acknowledgement(lab):
    site, alarm = site_in_alarm(lab)
    watch = site.watch("--events")
    wait_for(watch.records, "the watch to begin")
    site.run("events", "--acknowledge", alarm)
    time.sleep(2)
    site.become(chain(3))
    ends = wait_for(lambda: [one for one in watch.records() if one.get("id") == alarm and "ended" in one],
                    "the alarm to end")
    promise("acknowledged" in ends[-1], "it ends as if nobody had acknowledged it")


def test_a_change_of_the_limits_is_in_the_audit_record(lab):
    site = running(lab)
    site.run("user add", "ana", "--role", "operator")
    words = "alarms", site.folder / "bundles/users/ana", limits_file(lab.folder, LOW)
    wait_for(lambda: meridian(*words, check=False).returncode == 0, "the limits to be saved")
    authors = [json.loads(line)["user"] for line in site.run("audit", "--json").stdout.splitlines()]
    promise("ana" in authors, f"it has changes by {authors}")


def test_the_webhook_logs_no_secret(lab):
    site, log = running(lab), lab.folder / "webhook.log"
    receiver = lab.enter_context(socket.create_server(("127.0.0.1", 0)))
    webhook = subprocess.Popen(
        [sys.executable, "-Bm", "meridian.webhook", site.folder,
         f"http://127.0.0.1:{receiver.getsockname()[1]}/", "--state", lab.folder / "state"],
        stderr=lab.enter_context(log.open("w")),
        env=os.environ | {"PYTHONPATH": str(ROOT / "python"), "no_proxy": "*",
                          "MERIDIAN_WEBHOOK_AUTHORIZATION": "Bearer sesame\n"})
    lab.callback(webhook.wait)
    lab.callback(webhook.kill)
    wait_for(lambda: webhook.poll() or (lab.folder / "state").exists(), "the webhook to start")
    set_limits(site, LOW)
    site.become(sagged(chain(3)))
    soon(webhook.poll, 40)
    promise("sesame" not in log.read_text(), log.read_text())


def test_nobody_can_fix_the_limits_for_good(lab):
    site = running(lab)
    site.run("user add", "ana", "--role", "operator")
    set_limits(site, LOW)
    table = counted(b"ana") + counted(b"name,kind,low\nLax,voltage,0.1\n")
    final = b"\2" + counted(b"") + struct.pack("<qq?q?", 0, 2**63 - 1, True, time.time_ns() // 1000, False)
    with Link(site, "store-1", site.folder / "bundles/users/ana/credentials/ana.pem") as link:
        link.send(ENTRY, struct.pack("<BQ", 0, 1) + final + counted(table) + b"\0")
        soon(lambda: "Lax" in site.run("alarms", check=False).stdout, 20)
    set_limits(site, LOW)
    promise(not soon(lambda: "Lax" in site.run("alarms", check=False).stdout, 10), "Saved changes nothing")


def test_a_short_circuit_is_told_though_the_first_gateway_stands_still_for_a_moment(lab):
    grid = chain(3)
    site = running(lab, grid, rate=30, wait_ms=80, deadline_ms=250)
    await_watching(site)
    api = Api(site, "gateway-2")
    wait_for(lambda: time.time() - float(re.search(
        rb"\nmeridian_events_watched_seconds (.*)", api.open("/metrics").read())[1]) > 5, "it to stand by")
    time.sleep(5)
    site.pause("gateway-1")
    time.sleep(0.15)
    site.become(replace(grid, plants={bus: 0.4 * voltage for bus, voltage in grid.plants.items()}))
    time.sleep(0.15)
    site.become(grid)
    time.sleep(0.5)
    site.resume("gateway-1")
    promise(soon(lambda: events(site, kind="fault"), 30), "it is never told")


def test_a_store_that_missed_an_alarms_end_does_not_reopen_it(lab):
    site, alarm = site_in_alarm(lab)
    site.cut(["store-5"], site.role("store")[:4] + site.role("gateway"))
    site.become(chain(3))
    wait_for(lambda: any("ended" in one for one in events(site, id=alarm)), "the alarm to end")
    since = iso(time.time())
    time.sleep(4)
    for _ in range(8):
        listed = site.run("events", "--json", "--from", since, "--to", iso(time.time() - 3.5)).stdout
        promise(alarm not in listed, listed)


def test_a_long_table_of_limits_is_kept_as_it_was_given(lab):
    site = running(lab)
    rows = [LOW | {"name": f"Süd {row}", "bus": 1, "low": 0.5} for row in range(10_000)]
    file = limits_file(lab.folder, *rows)
    wait_for(lambda: site.run("alarms", file, check=False).returncode == 0, "the limits to be saved")
    assert site.run("alarms").stdout == file.read_text()
    assert len(site.run("audit").stdout) < 1000
