"""Plain devices and `forward` through restarts, wrong clocks and changes of the site."""

import subprocess
import time
from contextlib import suppress

from circuit import chain
from harness import BINARY, wait_for
from lab import FIRST_GROUP, edit_rows, let_pass, next_second, promise, rows_of, soon
from meter import next_frame
from plain_device import START, PlainDevice
from devices.test_devices import INVALID, always, ask, never, promise_archived, schedule


def edit_station(number, edit):
    return lambda folder: edit_rows(
        folder / "stations.csv", lambda row: edit(row) if row["station"] == str(number) else {})


def remarks(site, station, span):
    return [row["quality"] for row in rows_of(site.query("export", *span, "--stations", station))]


def test_frames_of_clocks_that_are_far_off_or_a_little_behind_are_archived_with_a_remark(lab):
    site = lab.wired(apart=[1, 2]).begin()
    site.meters[1].clock_error_s = 1024 * 7 * 86400
    site.meters[2].behind = site.rate // 2
    time.sleep(2)
    span = let_pass(1)
    time.sleep(1)
    for station in 1, 2:
        promise_archived(site, station, *span, patience_s=20)
    assert set(remarks(site, 1, span)) == {"stamp far from now"}
    assert set(remarks(site, 2, span)) == {"late"}


def test_respelling_the_address_of_a_device_with_one_client_loses_no_frame(lab):
    site = lab.wired(apart=[1], paths=1)
    meter = site.meters[1]
    meter.clients_max = 1
    site.begin().stage("respelt", edit_station(
        1, lambda row: {"address": row["address"].replace("127.0.0.1", "localhost")}))
    start = next_second()
    site.change_model("model activate", "respelt")
    promise_archived(site, 1, start, let_pass(3)[1], patience_s=20)


def test_restarted_concentrators_go_on_with_a_pushing_device_and_mark_what_they_misread(lab):
    site = lab.wired(pushing=[1]).begin()
    meter, readers = site.meters[1], ("concentrator-1", "concentrator-2")
    meter.describes = never  # Its configurations are a minute apart.
    span = let_pass(1)
    promise_archived(site, 1, *span, patience_s=20)
    for name in readers:
        site.running[name].terminate()
        site.running[name].wait()
        site.start(name)
    wait_for(lambda: not site.lacking(1, *let_pass(1)), "frames to go on with no new configuration")
    site.kill(*readers)
    site.start(*readers)
    meter.forge = lambda station, readings: dict(zip(reversed(readings), readings.values()))
    meter.describes = always
    promise(soon(lambda: all(remarks(site, 1, span)), 20), "frames that may have been misread have no remark")
    assert remarks(site, 1, span)


def test_a_concentrator_that_boots_with_its_clock_ahead_reads_todays_devices(lab):
    site = lab.wired(apart=[1]).begin()
    schedule(site, {"address": ""})
    wait_for(lambda: len({node["detail"]["site"]["digest"] for node in site.status()["nodes"]}) == 1
             and not any(node["detail"]["site"]["unsaved"] for node in site.status()["nodes"]), "the change")
    site.kill(*site.role("concentrator", "estimator"))
    site.give_clocks("concentrator-1")(3600)
    before = site.meters[1].connections
    site.start("concentrator-1")
    promise(soon(lambda: site.meters[1].connections > before, 20),
            "it doesn't read a device that retires in half an hour")


def test_stations_with_one_path_are_elsewhere_when_a_concentrators_certificate_is_retired(lab):
    site = lab.simulated("--paths", 1).begin()
    site.run("credential renew", "concentrator-1")
    retire = site.spawn("credential retire", "concentrator-1")
    stations = []

    def has_ended():
        [node] = [one for one in site.status()["nodes"] if one["name"] == "concentrator-1"]
        stations.append(node["detail"].get("stations"))
        return retire.poll() is not None

    wait_for(has_ended, "the command")
    assert retire.returncode == 0 and 0 in stations
    wait_for(lambda: site.says("stations", "concentrator-1"), "its stations to return")


def test_a_plain_devices_reader_is_not_drained_for_its_certificate(lab):
    site = lab.wired(by_agent=[1])
    edit_station(1, lambda row: {"paths": 1})(site.folder)
    site.begin().run("credential renew", "concentrator-1")
    site.run("credential retire", "concentrator-1")
    assert "drain" not in site.run("audit").stdout.lower()


def start_forward(lab, site, stations, wait_ms=4000, **how):
    lab.needs()
    forward = subprocess.Popen(
        [BINARY, "forward", site.folder, "--stations", stations, "--wait-ms", str(wait_ms)], **how)
    lab.callback(forward.wait)
    lab.callback(forward.kill)

    def connect():
        with suppress(ConnectionRefusedError):
            return ask(lab, 4712, START)

    return forward, wait_for(connect, "it to listen")


def statuses_between(reader, start, end):
    """Those of the stream's first station."""
    statuses = []
    while True:
        frame = next_frame(reader)
        second = int.from_bytes(frame[6:10], "big")
        if frame[1] >> 4 == 0 and second >= end:
            return statuses
        if frame[1] >> 4 == 0 and second >= start:
            statuses.append(int.from_bytes(frame[14:16], "big"))


def test_forward_sends_no_filler_when_its_concentrators_lists_change(lab):
    site = lab.wired(apart=[2], paths=1)
    edit_station(2, lambda row: {"concentrators": "concentrator-3"})(site.folder)
    site.begin()
    site.stage("more", edit_station(2, lambda row: {"concentrators": "concentrator-3 concentrator-1"}))
    forward, reader = start_forward(lab, site, "1,2")
    lab.delay_calls("connect", 0.3, [forward], "-o/dev/null")  # As for a concentrator that is far away.
    start = int(time.time())
    site.change_model("model activate", "more")
    statuses = statuses_between(reader, start, int(time.time()) + 1)
    assert len(statuses) > site.rate
    promise(max(statuses) >> 8 < INVALID, "there is filler for a station that never stopped")


def test_forward_sends_no_filler_when_its_old_certificate_is_retired(lab):
    site = lab.wired().begin()
    forward, reader = start_forward(lab, site, "1")
    lab.delay_calls("connect", 0.3, [forward], "-o/dev/null")  # As for a concentrator that is far away.
    site.run("credential renew", "users")
    start = let_pass(3)[1]
    site.run("credential retire")
    statuses = statuses_between(reader, start, int(time.time()) + 2)
    assert len(statuses) > site.rate
    promise(max(statuses) >> 8 < INVALID, "there is filler for a station that never stopped")


def test_forward_keeps_its_links_while_a_new_certificates_are_refused(lab):
    site = lab.wired().begin()
    forward, reader = start_forward(lab, site, "1", group=FIRST_GROUP)
    lab.firewall(f"meta skgid {FIRST_GROUP} tcp flags == syn reject with tcp reset;")
    site.run("credential renew", "users")
    statuses = statuses_between(reader, *let_pass(2))
    assert len(statuses) > site.rate
    promise(max(statuses) >> 8 < INVALID, "there is filler for a station that never stopped")


def test_forward_follows_a_new_authority_and_key_with_only_the_concentrators_in_reach(lab):
    site = lab.simulated("--signed-share", 1).begin()
    site.nodes["forward"] = {"id": 0, "role": "", "link_port": 4712}
    forward, reader = start_forward(lab, site, "1", group=FIRST_GROUP)
    site.cut(["forward"], site.role("estimator", "store", "gateway"))
    site.run("authority renew")
    site.run("credential renew", "users")
    site.run("key rotate", 1)

    def key_in_use():
        rows = rows_of(site.query("export", *let_pass(1), "--stations", 1, "--format", "frames"))
        return {row["proof"][:4] for row in rows}

    wait_for(lambda: key_in_use() == {"0200"}, "the new key")

    def is_whole():
        second = int(time.time())
        return max(statuses_between(reader, second, second + 1)) >> 8 < INVALID

    promise(soon(is_whole, 10), "it sends filler, though the archive has the station")


def test_a_change_during_an_orderly_restart_leaves_no_frame_misread_and_unmarked(lab):
    site = lab.wired(chain(4), pushing=[2])
    meter, talks = site.meters[2], [True]
    meter.push_to = meter.push_to[:1]
    meter._configuration = lambda number: PlainDevice._configuration(meter, number) if talks[0] else b""
    meter._data = lambda number: PlainDevice._data(meter, number)
    site.launch(*site.nodes)
    wait_for(lambda: not site.lacking(2, *let_pass(1)), "frames")
    talks[0] = False
    site.running["concentrator-1"].terminate()
    site.running["concentrator-1"].wait()
    meter._scale, meter.status = 507_500, 0x400  # Too small a step to be seen, and its announcement.
    time.sleep(0.3)
    site.start("concentrator-1")
    span = let_pass(1)
    meter.status = 0
    time.sleep(1)
    talks[0] = True

    def is_right_or_marked():
        rows = rows_of(site.query("export", *span, "--stations", 2, "--channels", "V"))
        return rows and all(row["quality"] or abs(float(row["magnitude"]) - 1.02) < 0.005 for row in rows)

    promise(soon(is_right_or_marked, 20), "they are exported 1.5% off, with no remark")


def site_whose_only_reader_is_cut_off(lab):
    """The cut keeps it from overhearing its ban, which is otherwise a race."""
    site = lab.wired(paths=1)
    site.meters[1].clients_max = 1
    names = site.begin().role("concentrator")
    reader = wait_for(lambda: next((one for one in names if site.report(one)["stations"]), None), "a reader")
    site.cut([reader], site.nodes.keys() - {reader})
    wait_for(lambda: site.report(reader)["state"] == "not forwarding", "it to miss its links")
    time.sleep(2)
    return site, reader


def test_a_banned_concentrator_lets_go_of_a_device_that_takes_one_client(lab):
    site, reader = site_whose_only_reader_is_cut_off(lab)
    wait_for(lambda: "may not know" not in site.run("ban", reader).stderr, "the ban to reach it")
    wait_for(lambda: not site.lacking(1, *let_pass(1)), "a stand-in to read the device")
