"""A plain device's frames are neither lost nor misread on their way to the archive."""

import fcntl
import signal
import time
from pathlib import Path

import pytest
from circuit import chain
from harness import wait_for
from lab import edit_rows, estimates, let_pass, promise, rows_of, soon
from plain_device import DATA, PlainDevice
from devices.test_devices import always, announce_a_change, never, promise_archived


def test_a_pdcs_held_frames_wait_for_room_on_their_way_to_the_stores(lab):
    """There are more than a concentrator's backlog takes. They come at once, so as not to take minutes."""
    site = lab.wired(chain(40))
    meter, end = site.meters[1], int(time.time())
    body = meter.measure(0)[14:-2]
    held = [meter._frame(DATA, number, body) for number in range((end - 300) * site.rate, end * site.rate)]
    meter.describes = lambda streaming: not held

    def data(number):
        meter._clients.update(dict.fromkeys(meter._clients, True))  # It never pauses to be asked.
        if not meter._clients:
            return b""
        frames, held[:] = b"".join(held), []
        return frames + meter._frame(DATA, number, body)

    meter._data = data
    site.launch(*site.role("store", "estimator"), "concentrator-1")

    def lacking():
        return site.lacking(40, end - 300, end)

    soon(lambda: not lacking(), 60)
    promise(not lacking(), f"{lacking()} of a station's 3,000 frames are not in the archive")


def test_a_device_of_over_240_frames_a_second_loses_none(lab):
    site = lab.wired(apart=[1], addresses={1: lab.meter(chain(3), [1], 250).address}).begin()
    span = let_pass(1)

    def count():
        return len(rows_of(site.query("export", *span, "--stations", 1, "--channels", "V")))

    promise(soon(lambda: count() == 250, 20), f"{count()} of 250 frames are in the archive")


def test_a_rolling_restart_loses_no_frame_of_a_device_that_is_ahead(lab):
    site = lab.wired(chain(6), apart=[1]).begin()
    site.meters[1].clock_error_s = 12
    start, end = let_pass(2)
    for name in "concentrator-1", "concentrator-2":
        site.running[name].terminate()
        site.running[name].wait()
        site.start(name)
        time.sleep(1)
    time.sleep(max(0, end + 14 - time.time()))
    lacking = min(site.lacking(1, start + shift, end + shift) for shift in (0, 12))
    promise(lacking == 0, f"{lacking} frames are in no archive")


def test_frames_that_are_behind_by_more_than_the_retention_time_are_archived(lab):
    site = lab.wired(chain(6), apart=[1], retention_s=20).begin()
    time.sleep(25)
    site.meters[1].clock_error_s = -3600
    start, end = let_pass(2)
    lacking = min(site.lacking(1, start + shift, end + shift) for shift in (0, -3600))
    promise(lacking == 0, f"{lacking} frames are in no archive")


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


@pytest.mark.parametrize("how", ["kill", "drain"])
def test_a_dialled_devices_unannounced_change_is_marked_though_its_readers_go(lab, how):
    site = lab.wired(apart=[1], paths=1 if how == "drain" else 2)
    meter = site.meters[1]
    meter._configuration = lambda number: PlainDevice._configuration(meter, number)
    meter._data = lambda number: PlainDevice._data(meter, number)
    site.launch(*site.nodes)
    site.wait_ready()
    wait_for(lambda: not site.lacking(1, *let_pass(1)), "frames")
    asked = []
    meter.describes = lambda streaming: asked.append(streaming) or True
    wait_for(lambda: asked, "a routine request")  # So that the reader is gone before the next.
    if how == "kill":
        meter.describes = never
    start = int(time.time())
    meter._scale = 507_500  # Too small a step to be seen.
    time.sleep(0.5)
    if how == "kill":
        promise_archived(site, 1, *let_pass(1), patience_s=20)
        site.kill(*site.role("concentrator"))
        meter.describes = always
        site.start(*site.role("concentrator"))
    else:
        site.run("drain", "concentrator-1")

    def is_right_or_marked():
        rows = rows_of(site.query("export", start, start + 2, "--stations", 1, "--channels", "V"))
        return len(rows) >= 2 * site.rate and all(
            row["quality"] or abs(float(row["magnitude"]) - 1.02) < 0.005 for row in rows)

    promise(soon(is_right_or_marked, 20), "they are exported 1.5% off, with no remark")


def test_a_concentrator_that_was_stopped_puts_no_good_frame_of_a_dialled_device_in_conflict(lab):
    site = lab.wired(apart=[1]).begin()
    meter, asked = site.meters[1], []
    meter.describes = lambda streaming: asked.append(streaming) or True
    wait_for(lambda: asked, "a routine request")
    span = let_pass(1)
    site.running["concentrator-1"].terminate()
    site.running["concentrator-1"].wait()
    site.kill("concentrator-2", "concentrator-3")  # So that nothing else doubts them.
    meter.forge = lambda station, readings: dict(zip(reversed(readings), readings.values()))
    site.start("concentrator-1")
    wait_for(lambda: not site.lacking(1, *let_pass(1)), "frames")
    assert {row["quality"] for row in rows_of(site.query("export", *span, "--stations", 1))} == {""}


def test_a_concentrator_that_is_stopped_lets_go_of_its_devices_before_it_waits_for_its_disk(lab):
    site = lab.wired(apart=[1], pushing=[2], paths=1).begin()
    [held] = site.meters[1]._clients
    lab.delay_calls("rename,renameat,renameat2", 100, [site.running["concentrator-1"]], "-o/dev/null")
    site.running["concentrator-1"].terminate()
    wait_for(lambda: held not in site.meters[1]._clients, "the connection to end")
    time.sleep(2.5)
    assert site.running["concentrator-1"].poll() is None, "it was killed as frozen, with the connection open"


def test_a_concentrator_whose_disk_hangs_ends_when_it_is_told_to(lab):
    site = lab.wired().begin()
    concentrator = site.running["concentrator-1"]
    lab.hang_disks(concentrator)
    time.sleep(2)
    concentrator.terminate()
    # strace keeps the thread that it delays, even after SIGKILL, so the process can't be waited for.
    status = Path(f"/proc/{concentrator.pid}/status")
    promise(soon(lambda: "(zombie)" in status.read_text(), 15), "it waits for its disk")


def test_a_concentrator_whose_disk_hangs_is_restarted(lab):
    site = lab.wired(pushing=[1, 2, 3]).begin()
    folder = site.data_folder("concentrator-1")
    [session] = wait_for(lambda: list(folder.glob("device-*-session")), "a save")
    # Whoever opens a leased file waits for 45 s, and unlike a thread that strace delays it can be ended.
    leased = folder / "leased"
    leased.touch()
    lease = lab.enter_context(leased.open())
    fcntl.fcntl(lease, fcntl.F_SETSIG, signal.SIGURG)  # Which is ignored.
    fcntl.fcntl(lease, fcntl.F_SETLEASE, fcntl.F_RDLCK)
    leased.rename(session.with_suffix(".draft"))
    restart = site.spawn("restart", "concentrator-1", "--pause", 0)
    promise(soon(lambda: restart.poll() == 0, 30), "it waits for its disk")


@pytest.mark.parametrize("how", ["restart", "kill"])
def test_held_frames_that_the_stores_have_yet_to_take_outlast_their_concentrator(lab, how):
    site = lab.wired(pushing=[1])
    meter = site.meters[1]
    meter.push_to = meter.push_to[:1]
    site.begin()
    meter.describes, end = never, int(time.time()) - 60
    announce_a_change(meter, 1)
    time.sleep(0.5)
    # Each opens a block of its own, which is more than the stores allow a station at once.
    meter.extra = [meter.measure((end - 60 * minutes) * site.rate) for minutes in range(1, 66)]
    time.sleep(2)
    meter.describes = always
    wait_for(lambda: rows_of(site.query("export", end - 3900, end, "--stations", 1)), "the release")
    if how == "restart":
        site.run("restart", "concentrator-1", "--pause", 0)
    else:
        time.sleep(1)
        site.kill("concentrator-1")
        site.start("concentrator-1")

    def kept():
        return len(rows_of(site.query("export", end - 3900, end, "--stations", 1, "--channels", "V")))

    promise(soon(lambda: kept() == 65, 20), f"{kept()} of 65 frames are in the archive")


def test_held_frames_outlast_a_model_that_gives_their_station_another_device(lab):
    site = lab.wired(apart=[1]).begin()
    meter, successor = site.meters[1], lab.meter(chain(3), [1], site.rate)
    site.stage("moved", lambda folder: edit_rows(folder / "stations.csv", lambda row: {
        "address": successor.address} if row["station"] == "1" else {}))
    meter.describes = never
    announce_a_change(meter, 1)
    span = let_pass(1)
    site.change_model("model activate", "moved")
    wait_for(lambda: not site.lacking(1, *let_pass(3)), "the other device to be read")
    meter.describes = always
    promise_archived(site, 1, *span)
