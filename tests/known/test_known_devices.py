"""Open bugs in reading devices, and in passing their frames on."""

import time

from circuit import chain, is_misleading, polar
from harness import wait_for
from lab import USUAL_TIMES, bus_of, edit_rows, estimates, firsts, following, lacks_a_station, let_pass
from lab import next_second, promise, rows_of, soon
from plain_device import DATA
from test_fixed_devices import never, promise_archived


def test_a_clock_that_is_a_tenth_of_a_second_behind_is_not_exported_as_good(lab):
    site = lab.wired(apart=[1])
    for meter in site.meters.values():
        meter.hz = 60.25
    site.begin().meters[1].behind = site.rate // 10
    time.sleep(2)
    rows = rows_of(site.query("export", *let_pass(1), "--channels", "V"))
    angles = {row["time"]: float(row["angle"]) for row in rows if row["station"] == "3"}
    wrong = [row for row in rows if row["station"] == "1" and not row["quality"]
             and abs(polar(1, row["angle"]) - polar(1, angles[row["time"]])) > 0.05]
    assert len(angles) == site.rate
    promise(not wrong, f"{len(wrong)} rows are 9 degrees off, with no remark")


def test_a_device_of_over_240_frames_a_second_loses_none(lab):
    site = lab.wired(apart=[1], addresses={1: lab.meter(chain(3), [1], 250).address}).begin()
    rows = rows_of(site.query("export", *let_pass(1), "--stations", 1, "--channels", "V"))
    assert len(rows) >= site.rate
    promise(len(rows) == 250, f"{len(rows)} of 250 frames are in the archive")


def test_a_device_with_one_path_loses_no_frame_to_a_dead_concentrator(lab):
    site = lab.wired(paths=1, rate=60, **USUAL_TIMES).begin()
    start = next_second()
    site.kill("concentrator-1")
    wait_for(lambda: not site.lacking(1, *let_pass(1)), "a stand-in")
    promise_archived(site, 1, start, start + 2, patience_s=0)


def test_a_large_pdc_loses_none_of_its_held_frames(lab):
    """There are more than a concentrator's backlog takes. They come at once, so as not to take minutes."""
    site = lab.wired(chain(80))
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
        return site.lacking(80, end - 300, end)

    soon(lambda: not lacking(), 35)
    promise(not lacking(), f"{lacking()} of a station's 3,000 frames are not in the archive")


def test_an_agent_that_restarts_loses_no_frame(lab):
    site = lab.wired(by_agent=[1]).begin()
    start = next_second()
    site.agents[1].kill()
    time.sleep(1)
    site.spawn("agent", 1, site.meters[1].address)
    wait_for(lambda: not site.lacking(1, *let_pass(1)), "the agent to be back")
    promise_archived(site, 1, start, start + 2, patience_s=0)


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


def test_a_row_that_names_one_phase_leaves_no_trusted_bus_wrong(lab):
    grid = chain(3, meters={1: [2]})
    site = lab.wired(grid)
    edit_rows(site.folder / "channels.csv", lambda row: {"channel": "VA"} if row["channel"] == "V" else {})
    phases = {"VA": polar(1.04, 0), "VB": polar(0.98, -120), "VC": polar(0.98, 120)}  # 2% negative sequence.
    site.meters[1].forge = lambda station, readings: {
        "I2": readings["I2"], **{label: readings["V"] * turn for label, turn in phases.items()}}
    bus = bus_of(site.begin().feed.next(), 1)
    promise(not is_misleading(bus, grid.voltage[1]), f"the bus is at 1.03 pu, and is published as {bus}")


def test_stations_with_one_path_miss_no_estimate_at_a_plain_readers_new_certificate(lab):
    site = lab.wired(paths=1, rate=60, **USUAL_TIMES).begin()
    site.run("credential renew", "concentrator-1")
    wait_for(lambda: not any(map(lacks_a_station, estimates(following(site.feed, 2)))), "a calm", 15)
    start = time.time()
    site.run("credential retire", "concentrator-1")
    time.sleep(1)
    lacking = sum(map(lacks_a_station, estimates(firsts(site.feed.records()), start)))
    promise(not lacking, f"{lacking} estimates lack stations")
