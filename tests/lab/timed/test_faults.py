"""As lab/timed/test_deadlines.py, for the operator's procedures, devices, stalled disks and wrong clocks."""

import math
import shutil
import signal
import struct
import subprocess
import time
from contextlib import suppress

from circuit import chain
from harness import BINARY, wait_for
from http_client import Api
from lab import FIRST_GROUP, USUAL_TIMES, edit_rows, estimates, firsts, lacks_a_station, let_pass, promise
from lab import next_second, rows_of, shell, soon, time_of
from link import Link
from meter import next_frame
from plain_device import DATA, START
from shelves import RATE, start_archive
from devices.test_devices import INVALID, ask, next_valid_data, promise_archived, schedule, serve
from devices.test_devices import promise_both_paths_after_hang_ups
from devices.test_readers import start_forward, statuses_between
from timed.test_deadlines import pytestmark  # noqa: F401


def test_a_device_that_has_hung_up_in_quick_succession_keeps_both_paths(lab):
    promise_both_paths_after_hang_ups(lab, 10, 0.4)


def test_stations_with_one_path_miss_no_estimate_at_a_new_certificate(lab):
    site = lab.simulated("--paths", 1, rate=60, **USUAL_TIMES).begin()

    def lacking(start):
        return sum(lacks_a_station(one) for one in estimates(site.feed.records(), start))

    start = time.time()
    time.sleep(3)
    assert not lacking(start)
    site.run("credential renew", "concentrator-1")
    site.run("credential retire", "concentrator-1")
    time.sleep(1)
    promise(not lacking(start), f"{lacking(start)} estimates lack stations")


def test_sixteen_forwarders_send_no_filler_at_a_new_certificate(lab):
    site = lab.wired().begin()
    forward, reader = start_forward(lab, site, "1")
    for port in range(4713, 4728):
        site.spawn("forward", "--stations", 1, "--port", port)
    lab.delay_calls("connect", 0.3, [forward], "-o/dev/null")
    time.sleep(2)
    start = int(time.time()) + 1
    site.run("credential renew", "users")
    time.sleep(2)
    site.run("credential retire")
    promise(max(statuses_between(reader, start, int(time.time()) + 2)) >> 8 < INVALID, "there is filler")


def count_filled(frames):
    return sum(frame[1] >> 4 == 0 and struct.pack(">f", math.nan) * 2 in frame for frame in frames)


def promise_no_filler_at_new_keys(lab, connecting_s):
    site = lab.simulated("--signed-share", 1).begin()
    # They look at their keys in turn, so some take a new one up at once.
    forward, reader = start_forward(lab, site, ",".join(map(str, range(1, 30))), wait_ms=300)
    lab.delay_calls("connect", connecting_s, [forward], "-o/dev/null")
    next_valid_data(reader)
    start = time.time()
    for _ in range(3):
        site.run("key rotate")
        time.sleep(2.3)
    frames = [next_frame(reader) for _ in range(int((time.time() - start) * site.rate))]
    promise(not count_filled(frames), f"{count_filled(frames)} frames have filler")


def test_forward_on_a_slow_link_sends_no_filler_at_a_new_key(lab):
    promise_no_filler_at_new_keys(lab, 0.6)


def test_forward_sends_no_filler_for_a_pause_of_its_own(lab):
    site = lab.wired().begin()
    forward, reader = start_forward(lab, site, "1", wait_ms=200)
    start = next_second()
    for seconds in 0.5, 3:
        forward.send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        forward.send_signal(signal.SIGCONT)
        time.sleep(1)
    promise(max(statuses_between(reader, start, int(time.time()) + 1)) >> 8 < INVALID, "there is filler")


def test_draining_both_readers_of_a_device_loses_next_to_no_frame(lab):
    site = lab.wired()
    site.meters[1].clients_max = 2
    site.begin()
    start = next_second()
    site.run("drain", "concentrator-1")
    site.run("drain", "concentrator-2")
    lacking = site.lacking(1, start, let_pass(5)[1])
    promise(lacking <= 2, f"{lacking} frames are lost")


def test_an_agent_that_was_stopped_puts_no_good_frame_in_conflict(lab):
    site = lab.wired(by_agent=[1]).begin()
    meter, asked = site.meters[1], []
    meter.describes = lambda streaming: asked.append(streaming) or True
    wait_for(lambda: asked, "a routine request")
    span = let_pass(1)
    site.agents[1].terminate()
    site.agents[1].wait()
    meter.forge = lambda station, readings: dict(zip(reversed(readings), readings.values()))
    site.spawn("agent", 1, meter.address)
    wait_for(lambda: not site.lacking(1, *let_pass(1)), "frames")
    assert {row["quality"] for row in rows_of(site.query("export", *span, "--stations", 1))} == {""}


def test_forward_sends_no_filler_when_the_roster_changes(lab):
    site = lab.simulated(rate=60).begin()
    stations = ",".join(map(str, range(1, 30)))
    reader = ask(lab, serve(site, "forward", "--stations", stations, "--wait-ms", 500), START)
    next_valid_data(reader)
    for _ in range(3):
        site.run("roster add", "concentrator")
        site.launch(site.status()["nodes"][-1]["name"])
        frames = [next_frame(reader) for _ in range(7 * site.rate)]
        filled = count_filled(frames)
        promise(not filled, f"{filled} frames have filler for stations that never stopped")


def test_forward_follows_a_new_key_with_only_the_concentrators_in_reach(lab):
    site = lab.simulated("--signed-share", 1).begin()
    site.nodes["forward"] = {"id": 0, "role": "", "link_port": 4712}
    site.cut(["forward"], site.role("estimator", "store", "gateway"))
    forward = subprocess.Popen([BINARY, "forward", site.folder, "--stations", "1", "--wait-ms", "500"],
                               group=FIRST_GROUP)
    lab.callback(forward.kill)

    def connect():
        with suppress(ConnectionRefusedError):
            return ask(lab, 4712, START)

    next_valid_data(wait_for(connect, "it to listen"))
    site.run("key rotate", 1)
    time.sleep(15)
    reader = connect()
    fillers = sum(frame[1] >> 4 == 0 and frame[14] >= INVALID
                  for frame in (next_frame(reader) for _ in range(20)))
    assert not site.lacking(1, *let_pass(1))
    promise(fillers < 10, f"{fillers} of 20 frames are filler, though the archive has the station")


def test_a_banned_concentrator_admits_no_removed_user(lab):
    site = lab.wired().begin()
    site.run("ban", "concentrator-1")
    credential = shutil.copy(site.folder / "credentials" / "viewer.pem", site.logs / "viewer.pem")
    site.run("user remove", "viewer")
    time.sleep(2)
    with suppress(OSError), Link(site, "concentrator-1", credential) as link:
        promise(not link.is_heard(), "the removed user's link is open")


def test_a_retired_authoritys_links_are_closed(lab):
    site = lab.wired().begin()
    old_key, forged = site.folder / "credentials" / "authority.key", site.logs / "eve.pem"
    shell("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes "
          f"-subj /OU=administrator/CN=eve -CA {old_key} -CAkey {old_key} -keyout {forged} -out {forged}")
    site.run("authority renew")
    site.run("credential renew", "nodes", "stations", "users")
    site.run("credential retire", "--force")
    with Link(site, "store-1", forged) as link:
        retiring = site.spawn("authority retire")
        while retiring.poll() is None:
            link.is_heard()
        assert retiring.returncode == 0
        promise(soon(lambda: not link.is_heard(), 3), "an administrator of that authority is still heard")


def test_a_model_that_names_no_concentrators_keeps_its_stations_on_theirs(lab):
    site = lab.simulated("--paths", 1, "--concentrators", 9).begin()
    site.change_model("roster add", "concentrator")
    before = Api(site).get("model")["stations"]["concentrators"]
    site.stage("next", lambda model: edit_rows(model / "stations.csv", lambda row: {"concentrators": ""}))
    site.run("model activate", "next")
    time.sleep(4)
    after = Api(site).get("model")["stations"]["concentrators"]
    moved = sum(not set(old) & set(new) for old, new in zip(before, after))
    promise(not moved, f"{moved} stations keep none of the concentrators that their bundles name")


def test_estimates_go_on_while_the_estimators_disks_stall(lab):
    site = lab.wired().begin()
    start = time.time()
    lab.hang_disks(*map(site.running.get, site.role("estimator")))
    time.sleep(9)
    skips = sum(one["type"] != "estimate" for one in firsts(site.feed.records()) if time_of(one) > start)
    promise(skips < 10, f"{skips} timestamps are skipped")


def test_estimators_that_start_with_their_clocks_ahead_never_take_the_feed_back_in_time(lab):
    site = lab.wired(**USUAL_TIMES)
    three = site.role("estimator")[:3]
    set_ahead = site.give_clocks(*three)
    site.begin().kill(*three)
    set_ahead(20)
    site.start(*three)
    time.sleep(3)
    set_ahead(0)
    time.sleep(5)
    times = list(map(time_of, firsts(site.feed.records())))
    back = max(earlier - later for earlier, later in zip(times, times[1:]))
    promise(back < 0, f"the feed went back by {back:.1f} s")


def test_a_site_that_has_filled_up_takes_another_store(lab):
    site = lab.simulated(rate=RATE, disk_cap_mb=5)
    stores = start_archive(site)
    site.start(*site.role("estimator"))
    site.simulate()
    wait_for(lambda: sum(not site.says("accepting", store) for store in stores) >= 3, "them to fill")
    time.sleep(8)
    adding = site.spawn("roster add", "store")
    promise(soon(lambda: adding.poll() == 0, 10), "`roster add` waits for copies that have no room")


def test_replay_confirms_estimates_after_the_model_error_has_changed(lab):
    site = lab.simulated().begin()
    span = let_pass(1)
    wait_for(lambda: site.query("replay", *span).returncode == 0, "the estimates to be confirmed", 10)
    site.set("model_error", 0.1)
    outcomes = {row["outcome"] for row in rows_of(site.query("replay", *span))}
    promise(outcomes == {"confirmed"}, f"replay says {outcomes}")


def test_a_concentrator_that_boots_with_its_clock_ahead_uses_no_future_model(lab):
    site = lab.wired(apart=[1]).begin()
    schedule(site, {"address": ""})
    time.sleep(1)
    site.kill(*site.role("concentrator", "estimator"))
    site.give_clocks("concentrator-1")(3600)
    before = site.meters[1].connections, site.meters[2].connections
    site.start("concentrator-1")
    wait_for(lambda: site.meters[2].connections > before[1], "the other device to be dialled")
    promise(soon(lambda: site.meters[1].connections > before[0], 3),
            "it doesn't read a device that retires in half an hour")


def test_a_stalled_uplink_gets_no_frame_marked_as_a_wrong_clock(lab):
    """The simulator tells when it made a frame only if it resends that."""
    site = lab.simulated().begin()
    ports = ",".join(str(site.nodes[name]["link_port"]) for name in site.role("concentrator"))
    start = next_second()
    lab.firewall(f"meta skgid < {FIRST_GROUP} th dport {{ {ports} }} drop;")
    time.sleep(14)
    lab.heal()
    wait_for(lambda: not site.lacking(1, start, start + 3), "the frames")
    marked = sum(bool(row["quality"]) for row in rows_of(site.query("export", start, start + 3)))
    promise(not marked, f"{marked} rows of stations whose clocks are right are marked")


def test_respelling_the_address_of_a_device_with_one_client_loses_no_frame(lab):
    site = lab.wired(apart=[1], paths=1)
    site.meters[1].clients_max = 1
    site.begin().stage("respelt", lambda folder: edit_rows(folder / "stations.csv", lambda row: {
        "address": row["address"].replace("127.0.0.1", "localhost")} if row["station"] == "1" else {}))
    start = next_second()
    site.change_model("model activate", "respelt")
    wait_for(lambda: not site.lacking(1, *let_pass(1)), "the new address to be read")
    promise_archived(site, 1, start, let_pass(1)[0], patience_s=0)


def test_late_frames_of_a_whole_concentrator_all_make_corrections(lab):
    site = lab.wired(chain(120), apart=[1], rate=60, deadline_ms=250, paths=1)
    pdc = site.meters[2]
    body = pdc.measure(0)[14:-2]
    pdc.measure = lambda number: pdc._frame(DATA, number - pdc.behind, body)
    site.begin()
    pdc.behind = site.rate // 2
    start = time.time() + 2
    time.sleep(6)
    newest = {one["time"]: one for one in estimates(site.feed.records(), start, start + 1)}
    assert len(newest) > site.rate / 2
    thin = sum(map(lacks_a_station, newest.values()))
    promise(not thin, f"{thin} of {len(newest)} timestamps never get frames that were half a second late")
