"""Open bugs in reading devices, and in passing their frames on."""

import math
import struct
import subprocess
import time
from contextlib import suppress

from circuit import polar
from harness import BINARY, wait_for
from lab import FIRST_GROUP, USUAL_TIMES, edit_rows, estimates, let_pass, next_second, promise
from lab import rows_of, soon
from meter import next_frame
from plain_device import START
from test_fixed_devices import INVALID, always, ask, never, next_valid_data, promise_archived
from test_fixed_devices import serve


def test_forward_sends_no_filler_when_the_roster_changes(lab):
    site = lab.simulated(rate=60).begin()
    stations = ",".join(map(str, range(1, 30)))
    reader = ask(lab, serve(site, "forward", "--stations", stations, "--wait-ms", 500), START)
    next_valid_data(reader)
    not_a_number = struct.pack(">f", math.nan)
    for _ in range(3):
        site.run("roster add", "concentrator")
        site.launch(site.status()["nodes"][-1]["name"])
        frames = [next_frame(reader) for _ in range(7 * site.rate)]
        filled = sum(frame[1] >> 4 == 0 and not_a_number * 2 in frame for frame in frames)
        promise(not filled, f"{filled} frames have filler for stations that never stopped")


def test_a_clock_that_is_half_a_second_behind_is_not_exported_as_good(lab):
    site = lab.wired(apart=[1])
    for meter in site.meters.values():
        meter.hz = 60.05
    site.begin().meters[1].behind = site.rate // 2
    time.sleep(2)
    rows = rows_of(site.query("export", *let_pass(1), "--channels", "V"))
    angles = {row["time"]: float(row["angle"]) for row in rows if row["station"] == "3"}
    wrong = [row for row in rows if row["station"] == "1" and not row["quality"]
             and abs(polar(1, row["angle"]) - polar(1, angles[row["time"]])) > 0.05]
    assert len(angles) == site.rate
    promise(not wrong, f"{len(wrong)} rows are 9 degrees off, with no remark")


def test_frames_that_are_stamped_far_ahead_are_archived(lab):
    site = lab.wired(apart=[1]).begin()
    site.meters[1].clock_error_s = 65
    start, stop = let_pass(1)
    site.meters[1].silent = True
    time.sleep(65)
    promise_archived(site, 1, start + 65, stop + 65, patience_s=2)


def test_a_device_with_one_path_loses_no_frame_to_a_dead_concentrator(lab):
    site = lab.wired(paths=1, rate=60, **USUAL_TIMES).begin()
    start = next_second()
    site.kill("concentrator-1")
    wait_for(lambda: not site.lacking(1, *let_pass(1)), "a stand-in")
    promise_archived(site, 1, start, start + 2, patience_s=0)


def lacks(record, station):
    return any(one.get("station") == station and "channel" not in one for one in record["measurements"])


def test_a_rolling_restart_keeps_a_pushing_device_in_the_estimates(lab):
    site = lab.wired(pushing=[1])
    site.up()
    site.wait_ready()
    watch = site.watch()
    watch.next(lambda record: not lacks(record, 1))
    site.meters[1].describes, start = never, time.time()  # Its configurations are a minute apart.
    restart = site.spawn("restart", "concentrator-1", "concentrator-2", "--pause", 0.5)
    soon(lambda: restart.poll() is not None, 15)
    time.sleep(3)
    absent = sum(lacks(one, 1) for one in estimates(watch.records(), start))
    promise(absent < 10, f"the station is absent from {absent} estimates")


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


def test_an_agent_that_restarts_loses_no_frame(lab):
    site = lab.wired(by_agent=[1]).begin()
    start = next_second()
    site.agents[1].kill()
    time.sleep(1)
    site.spawn("agent", 1, site.meters[1].address)
    wait_for(lambda: not site.lacking(1, *let_pass(1)), "the agent to be back")
    promise_archived(site, 1, start, start + 2, patience_s=0)


def test_a_stalled_uplink_gets_no_frame_marked_as_a_wrong_clock(lab):
    """The simulator, like agents before release 0.3, doesn't tell when it made a frame."""
    site = lab.simulated().begin()
    ports = ",".join(str(site.nodes[name]["link_port"]) for name in site.role("concentrator"))
    start = next_second()
    lab.firewall(f"meta skgid < {FIRST_GROUP} th dport {{ {ports} }} drop;")
    time.sleep(14)
    lab.heal()
    wait_for(lambda: not site.lacking(1, start, start + 3), "the frames")
    marked = sum(bool(row["quality"]) for row in rows_of(site.query("export", start, start + 3)))
    promise(not marked, f"{marked} rows of stations whose clocks are right are marked")


def test_restarted_concentrators_mark_what_they_misread(lab):
    site = lab.wired(pushing=[1]).begin()
    meter = site.meters[1]
    meter.describes = never
    span = let_pass(1)
    promise_archived(site, 1, *span)
    site.kill("concentrator-1", "concentrator-2")
    site.start("concentrator-1", "concentrator-2")
    meter.forge = lambda station, readings: dict(zip(reversed(readings), readings.values()))
    meter.describes = always
    wait_for(lambda: not site.lacking(1, *let_pass(1)), "the new configuration")
    rows = rows_of(site.query("export", *span, "--stations", 1))
    promise(all(row["quality"] for row in rows), "frames that may have been misread have no remark")


def test_respelling_the_address_of_a_device_with_one_client_loses_no_frame(lab):
    site = lab.wired(apart=[1], paths=1)
    site.meters[1].clients_max = 1
    site.begin().stage("respelt", lambda folder: edit_rows(folder / "stations.csv", lambda row: {
        "address": row["address"].replace("127.0.0.1", "localhost")} if row["station"] == "1" else {}))
    start = next_second()
    site.change_model("model activate", "respelt")
    wait_for(lambda: not site.lacking(1, *let_pass(1)), "the new address to be read")
    promise_archived(site, 1, start, let_pass(1)[0], patience_s=0)
