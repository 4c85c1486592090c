"""Events and alarms are as right with slow stations, couplers and a standby gateway as without."""

import json
import shutil
import time
from dataclasses import replace

import pytest
from asking import await_estimate, await_watching, events, report, running, scada_api, set_limits
from circuit import LINE, Circuit, chain, estimate, polar, tripped
from harness import read_rows, wait_for
from http_client import Api
from lab import estimates, following, promise, soon, time_of
from substations import Substations

from .test_alarms import LOW, sagged
from .test_console import open_console
from .test_false_events import ring, told_of, turned

FAST = {"name": "Fast", "kind": "frequency", "high": 60.2, "delay_s": 1}
APART = {"name": "Apart", "kind": "angle", "bus": 1, "to_bus": 5, "low": -40, "high": 40}


def play(meters, circuit_at):
    """From now on, they read the circuit of each timestamp."""
    for meter in set(meters.values()):
        def measure(number, meter=meter, plain=meter.measure):
            meter.circuit = circuit_at(number / meter.rate)
            return plain(number)

        meter.measure = measure


@pytest.mark.parametrize("rate, hz", [(1, 60.7), (2, 61.3)])
def test_a_very_slow_site_has_alarms_of_frequency_and_islands(lab, rate, hz):
    grid = chain(4)
    grid = replace(grid, plants={1: polar(1.03, 2), 4: 1.03})
    site = running(lab, grid, hz=hz, rate=rate)
    set_limits(site, FAST)
    told = soon(lambda: events(site, limit="Fast", severity="alarm"), 20)
    promise(told and told[0]["value"] == pytest.approx(hz, abs=0.01), told)
    site.become(tripped(grid, (2, 3), plants={1: polar(1.03, 20), 4: 1.03}))
    promise(soon(lambda: events(site, kind="island"), 20), "the island is untold")


def slowly_read(lab, rate):
    """Only stations 3 and 4 show buses 3 to 5."""
    grid = Circuit(dict.fromkeys([(1, 2), (2, 3), (3, 4), (3, 5), (4, 5)], LINE / 2),
                   {2: 20 + 3j, 3: 20 + 3j, 4: 80 + 9j, 5: 80 + 9j}, {1: 1.03},
                   {1: [2], 3: [2, 4, 5], 4: [3, 5]})
    site = running(lab, grid, apart=[3, 4], rates={3: rate, 4: rate}, rate=30)
    await_watching(site)
    return site, grid


@pytest.mark.parametrize("rate", [5, 10, 15])
def test_slow_stations_raise_and_end_alarms_and_trips(lab, rate):
    site, grid = slowly_read(lab, rate)
    set_limits(site, LOW | {"bus": 4, "delay_s": 1}, FAST | {"bus": 4})
    site.become(sagged(grid))
    wait_for(lambda: events(site, limit="Low", severity="alarm"), "the alarm")
    site.become(grid)
    promise(soon(lambda: all("ended" in one for one in events(site, limit="Low") or [{}]), 15),
            "it stays open")
    site.become(tripped(grid, (3, 4)))
    promise(soon(lambda: events(site, kind="line trip", branch="3-4/1"), 15), "the trip is untold")
    for meter in site.meters.values():
        meter.hz = 60.3
    told = soon(lambda: events(site, limit="Fast", severity="alarm"), 15)
    promise(told, "60.3 Hz raises no alarm")


@pytest.mark.parametrize("rate", [10, 15])
def test_slow_stations_show_an_oscillation_at_its_own_frequency_alone(lab, rate):
    site, grid = slowly_read(lab, rate)
    cycle = [replace(grid, loads=grid.loads | {4: 80 + 9j + moved, 5: 80 + 9j - moved})
             for frame in range(25) for moved in [75 * polar(1, 360 * frame / 25).imag]]
    play(site.meters, lambda seconds: cycle[round(30 * seconds) % 25])
    promise(soon(lambda: events(site, kind="oscillation"), 40), "it is untold")
    following(site.feed, 5)
    [told] = events(site, kind="oscillation")
    assert (told["hz"], told["mw"]) == (pytest.approx(1.2, abs=0.01), pytest.approx(100, rel=0.1))


def coupled(**more):
    """Buses 4 and 5 hang on the second bar of bus 3."""
    lines = dict.fromkeys([(1, 2), (1, 3), (2, 3), (4, 103), (4, 5)], LINE / 2) | {(3, 103): 1e-6j}
    return Substations(lines | more.pop("lines", {}), {2: 90 + 9j, 4: 100 + 9j, 103: 40 + 9j},
                       {1: 1.03, 5: 1.03}, **more)


def test_a_slowly_slipping_island_behind_a_split_bus_is_told_and_has_no_angle(lab):
    grid = coupled()
    site = running(lab, grid, apart=[4, 5, 103], rate=30)
    await_watching(site)
    set_limits(site, APART)
    report(scada_api(site), {"id": "C3", "closed": False})
    start = time.time()
    play(site.meters, lambda seconds: tripped(
        grid, (3, 103), plants={1: 1.03, 5: polar(1.03, 360 * 0.03 * (seconds - start))}))
    following(site.feed, 10)
    promise(soon(lambda: events(site, kind="island", buses=[4, 5]), 5), "the island is untold")
    promise(not (false := events(site, limit="Apart", severity="alarm")), false)


def test_a_split_that_scada_only_claims_is_no_island(lab):
    site = running(lab, coupled(), rate=30)
    await_watching(site)
    report(scada_api(site), {"id": "C3", "closed": False})
    site.feed.next(lambda one: one.get("sections"))
    following(site.feed, 3)
    assert not events(site, kind="island")


def test_buses_that_hang_on_a_closed_coupler_are_no_island(lab):
    grid = coupled(lines={(2, 4): LINE / 2},
                   meters={1: [2, 3], 2: [1, 3, 4], 3: [1, 2], 4: [2, 5], 5: [4], 103: []})
    site = running(lab, tripped(grid, (3, 103)), rate=30)
    await_watching(site)
    site.become(grid)
    report(scada_api(site), {"id": "C3", "closed": True})
    following(site.feed, 2)
    site.become(tripped(grid, (2, 4), plants={1: polar(1.03, 4), 5: 1.03}))
    report(scada_api(site), {"id": "CB2-4", "closed": False}, {"id": "CB4-2", "closed": False})
    following(site.feed, 4)
    promise(not (false := events(site, kind="island")), false)
    set_limits(site, APART | {"high": 2})
    promise(soon(lambda: events(site, limit="Apart", severity="alarm"), 15), "the angle's limit is blind")
    await_estimate(site, lambda one: one["angles"][0]["status"] != "unobservable", angles="1,5")


def test_a_restart_does_not_end_the_alarm_of_a_dark_section(lab):
    lines = dict.fromkeys([(1, 2), (1, 3), (3, 4), (2, 4)], LINE / 2) | {(2, 103): 5 * LINE, (3, 103): 1e-6j}
    grid = Substations(lines, {2: 60 + 9j, 4: 60 + 9j, 103: 180 + 50j}, {1: 1.02})
    site = running(lab, grid, apart=[2, 103])
    set_limits(site, LOW | {"delay_s": 1})
    report(scada_api(site), {"id": "C3", "closed": False})
    site.become(tripped(grid, (3, 103)))
    wait_for(lambda: events(site, limit="Low", severity="alarm"), "the alarm")
    site.meters[2].silent = site.meters[103].silent = True
    [alarm] = wait_for(lambda: events(site, limit="Low", input="dark"), "it to go dark")
    site.restart("gateway-1")
    promise(not soon(lambda: any("ended" in one for one in events(site, id=alarm["id"])), 12), "it has ended")


def strike(site, grid, seconds, frames):
    """Plays a short circuit in those frames of each of those seconds."""
    shorted = replace(grid, plants={bus: 0.4 * voltage for bus, voltage in grid.plants.items()})
    slots = {60 * second + frame for second in seconds for frame in frames}
    play(site.meters, lambda at: shorted if round(60 * at) in slots else grid)


def test_a_standby_tells_of_each_fault_of_two_cycles_that_the_estimates_show(lab):
    site = running(lab, chain(3), rate=60)
    await_watching(site)
    following(site.feed, 3)
    site.kill("gateway-1")
    first = int(time.time()) + 1
    strike(site, chain(3), range(first, first + 3), frames=[1, 2])
    following(site.feed, 5)
    shown = {int(time_of(one)) for one in estimates(site.feed.records(), first)
             if not one.get("correction") and not one.get("late") and one["buses"][0].get("vm", 1) < 0.5}
    assert shown
    promise(soon(lambda: shown <= {int(time_of(one)) for one in events(site, kind="fault")}, 20),
            "one is untold")


def test_a_fault_as_the_stores_freeze_has_one_id(lab):
    site = running(lab, chain(3), rate=60)
    await_watching(site)
    following(site.feed, 3)
    for name in site.role("store"):
        site.pause(name)
    strike(site, chain(3), [int(time.time()) + 1], frames=range(6, 14))
    following(site.feed, 10)
    for name in site.role("store"):
        site.resume(name)
    wait_for(lambda: events(site, kind="fault"), "the fault")
    promise(not soon(lambda: len(events(site, kind="fault")) > 1, 5), "it is told twice")


@pytest.mark.parametrize("away", ["restart", "pause"])
def test_a_gateway_that_was_away_does_not_join_two_short_dips_into_an_alarm(lab, away):
    grid, low = chain(3), sagged(chain(3))
    site = running(lab, grid, rate=30, wait_ms=80, deadline_ms=250)
    await_watching(site)
    set_limits(site, LOW | {"delay_s": 7})
    start = time.time() + 2
    play(site.meters, lambda at: low if 0 < at - start < 4 or 7 < at - start < 12 else grid)
    time.sleep(5.5)
    site.kill("gateway-1") if away == "restart" else site.pause("gateway-1")
    time.sleep(max(0, start + (6 if away == "restart" else 8) - time.time()))
    site.start("gateway-1") if away == "restart" else site.resume("gateway-1")
    promise(not (false := soon(lambda: events(site, limit="Low", severity="alarm"), 12)), false)


def test_a_trip_keeps_its_time_though_the_first_gateway_stood_still_then(lab):
    grid = Circuit(dict.fromkeys([(1, 2), (1, 3), (2, 3)], LINE), {2: 150 + 9j, 3: 30 + 3j}, {1: 1.03})
    site, after = running(lab, grid, rate=30, wait_ms=80, deadline_ms=250), tripped(grid, (1, 2))
    feed = site.watch("--gateway", "gateway-2")
    await_watching(site)
    following(feed, 3)
    site.pause("gateway-1")
    moment = time.time() + 0.4
    play(site.meters, lambda at: grid if at < moment else after)
    time.sleep(2.5)
    site.resume("gateway-1")
    shown = time_of(wait_for(lambda: estimates(feed.records(), moment), "an estimate of it")[0])

    def is_told_once_and_in_time():
        return [abs(time_of(one) - shown) < 0.15 for one in events(site, kind="line trip")] == [True]

    promise(soon(is_told_once_and_in_time, 20), events(site))


@pytest.mark.parametrize("rate", [5, 10])
def test_slow_stations_show_a_short_circuit_and_its_clearing(lab, rate):
    lines = {(1, 2): LINE / 10, (2, 3): 2 * LINE} | dict.fromkeys([(3, 4), (3, 5), (4, 5)], LINE / 2)
    grid = Circuit(lines, dict.fromkeys(range(2, 6), 25 + 3j), {1: 1.03}, {1: [2], 3: [2, 4, 5], 4: [3, 5]})
    site = running(lab, grid, apart=[3, 4], rates={3: rate, 4: rate}, rate=30)
    await_watching(site)
    short = replace(grid, loads=grid.loads | {5: 300 + 3000j})
    play(site.meters, lambda seconds: short if (seconds + 0.01) % 3 < 0.2 else grid)
    promise(soon(lambda: [one for one in events(site, kind="fault") if "clear" not in one["text"]], 40),
            "none is told as cleared")


def test_a_section_that_slow_stations_show_raises_its_alarm(lab):
    lines = dict.fromkeys([(1, 2), (1, 3), (3, 4), (2, 4)], LINE / 2) | {(2, 103): 5 * LINE, (3, 103): 1e-6j}
    grid = Substations(lines, {2: 60 + 9j, 4: 60 + 9j, 103: 180 + 50j}, {1: 1.02})
    site = running(lab, grid, apart=[2, 103], rates={2: 15, 103: 15}, rate=30)
    await_watching(site)
    set_limits(site, LOW | {"low": 0.95, "bus": 3, "delay_s": 1})
    report(scada_api(site), {"id": "C3", "closed": False})
    site.become(tripped(grid, (3, 103)))
    promise(soon(lambda: [one for one in events(site, limit="Low", severity="alarm")
                          if "section" in one["text"]], 30), "it raises none")


@pytest.mark.parametrize("has_bit", [False, True])
def test_a_trip_that_only_a_slow_station_sees_is_told(lab, has_bit):
    grid = Circuit(dict.fromkeys([(1, 2), (2, 3), (3, 4), (1, 4)], LINE / 2),
                   {2: 20 + 3j, 3: 200 + 9j, 4: 20 + 3j}, {1: 1.03},
                   {1: [2, 4], 4: [1, 3], 2: [1 if has_bit else 3]}, breakers=((2, 3),) * has_bit)
    site = running(lab, grid, apart=[2], rates={2: 5}, rate=30)
    await_watching(site)
    site.become(tripped(grid, (2, 3)))
    promise(soon(lambda: events(site, kind="line trip", branch="2-3/1"), 20), "it is untold")


def test_a_plant_that_an_islanding_relieves_has_lost_nothing_among_slow_stations(lab):
    lines = dict.fromkeys([(1, 2), (2, 3), (3, 4), (3, 5), (4, 5), (5, 6), (6, 7)], LINE / 4)
    grid = Circuit(lines, {2: 20 + 3j, 3: 20 + 3j, 4: 150 + 9j, 5: 80 + 9j, 6: 400},
                   {1: 1.03, 7: polar(1.03, -5)}, {1: [2], 3: [2, 4, 5], 4: [3, 5], 6: [5, 7]})
    site = running(lab, grid, apart=[3, 4, 6], rates=dict.fromkeys([3, 4, 6], 10), rate=30)
    await_watching(site)
    parted, start = tripped(grid, (5, 6)), int(time.time()) + 2.99
    play(site.meters, lambda seconds: grid if seconds < start else parted)
    site.feed.next(lambda one: time_of(one) > start + 4)
    promise(not events(site, kind="generation loss", bus=1), "it is told as a loss")


def test_a_trip_during_a_rolling_restart_is_told(lab):
    grid = Circuit(dict.fromkeys([(1, 2), (1, 3), (2, 3)], LINE), {2: 150 + 9j, 3: 30 + 3j}, {1: 1.03})
    site = running(lab, grid)
    await_watching(site)
    following(site.feed, 4)
    # It then can't tell the trip itself, however soon it is back.
    site.kill("gateway-1")
    site.become(tripped(grid, (1, 2)))
    following(site.feed, 0.5)
    site.start("gateway-1")
    site.run("restart", *site.role("gateway"), "--pause", 0)
    promise(soon(lambda: events(site, kind="line trip"), 20), "it is untold")


def test_an_island_among_slow_stations_has_its_true_time(lab):
    grid = Circuit(dict.fromkeys([(1, 2), (2, 3), (3, 4), (3, 5), (4, 5), (5, 6), (6, 7)], LINE / 4),
                   {2: 20 + 3j, 3: 20 + 3j, 4: 150 + 9j, 5: 80 + 9j, 6: 400}, {1: 1.03, 7: polar(1.03, -5)},
                   {1: [2], 3: [2, 4, 5], 4: [3, 5], 6: [5, 7]})
    apart = tripped(grid, (5, 6)).snapshot()
    snapshots = [grid.snapshot()] * 300 + [turned(apart, -0.6 * frame, [6]) for frame in range(1200)]

    def seconds_late(rate):
        tables = grid.write(folder := lab.folder / str(rate), lambda one: {"rate": 60 if one == 1 else rate})
        estimate(folder, tables, [{key: one[key] for key in one if key[0] == 1 or frame % (60 // rate) == 0}
                                  for frame, one in enumerate(snapshots)])
        [island] = [one for one in read_rows(folder / "out" / "events.csv") if one["kind"] == "island"]
        return time_of(island) - (1.8e9 + 5)

    assert seconds_late(60) < 0.5
    promise((late := seconds_late(20)) < 0.5, f"its time is {late:.1f} s late")


def test_a_metered_trip_is_told_while_its_other_ends_station_is_silent(lab):
    grid = ring()
    grid = replace(grid, meters=grid.meters | {3: [4]})

    def is_told(absent):
        snapshots = [grid.snapshot(absent)] * 300 + [tripped(grid, (1, 2)).snapshot(absent)] * 600
        told = told_of(lab, grid, snapshots, "line trip")
        shutil.rmtree(lab.folder / "out")
        return told

    assert is_told(absent=[])
    promise(is_told(absent=[2]), "it is untold")


@pytest.mark.parametrize("falls_silent", [False, True])
def test_a_load_that_leaps_at_a_silent_station_is_no_trip(lab, falls_silent):
    grid = ring()
    grid = replace(grid, meters=grid.meters | {3: [4]})
    # Bus 4 then sends as much more as if line 1-2 had tripped.
    leapt = replace(grid, loads=grid.loads | {2: 420 + 9j})
    snapshots = [grid.snapshot([2])] * 300 + [leapt.snapshot([2])] * 100
    assert not told_of(lab, grid, snapshots + [leapt.snapshot([2] + [1] * falls_silent)] * 500, "line trip")


@pytest.mark.parametrize("trips", [False, True])
def test_a_meter_that_loses_most_frames_tells_a_trip_from_a_load_that_leaps(lab, trips):
    grid = ring()
    grid = replace(grid, meters=grid.meters | {3: [4]})
    after = tripped(grid, (1, 2)) if trips else replace(grid, loads=grid.loads | {2: 420 + 9j})
    snapshots = [grid.snapshot([2])] * 300 + [after.snapshot([2])] * 70
    snapshots += ([after.snapshot([2])] + [after.snapshot([1, 2])] * 3) * 250
    told = told_of(lab, grid, snapshots, "line trip")
    assert [one["branch"] for one in told] == ["1-2/1"] * trips


def has_angle(record):
    return record["angles"][0]["status"] != "unobservable"


def test_the_console_gives_an_angle_across_a_closed_coupler(lab):
    grid = coupled(lines={(2, 4): LINE / 2},
                   meters={1: [2, 3], 2: [1, 3, 4], 3: [1, 2], 4: [2, 5], 5: [4], 103: []})
    site = running(lab, tripped(grid, (3, 103)))
    site.become(tripped(grid, (2, 4)))
    report(scada_api(site), *({"id": name, "closed": name == "C3"} for name in ("C3", "CB2-4", "CB4-2")))
    await_estimate(site, lambda one: "switching" in one and has_angle(one), angles="1,5")
    browser = open_console(lab, site)
    browser.type("#angles input", "1, 5\n")
    browser.wait_text("#angles", "1 less 5")
    promise(not soon(lambda: "grid split" in browser.text("#angles").lower(), 20), "it says grid split")


def test_an_alarm_that_is_held_back_after_a_gap_outlasts_a_restart(lab):
    grid = chain(3)
    site = running(lab, grid, rate=30)
    await_watching(site)
    set_limits(site, LOW | {"delay_s": 10})

    def await_watched(until):
        def is_watched():
            watched = json.load(Api(site).open("events")).get("watched_until")
            return watched and time_of({"time": watched}) > until

        wait_for(is_watched, "the logbook to have that time as watched")

    gateways = site.role("gateway")
    site.become(sagged(grid))
    began = time.time()
    await_watched(began + 3)  # Running delays are noted every 2 s.
    site.kill(*gateways)
    # The alarm falls due in a gap of over 2 s, and is then held back for 10 s.
    time.sleep(max(2.5, began + 10.5 - time.time()))
    site.start(*gateways)
    await_watched(time.time())
    site.become(grid)
    await_watched(time.time() + 0.5)
    site.kill(*gateways)
    site.start(*gateways)
    promise(soon(lambda: events(site, limit="Low", severity="alarm"), 20), "it is never raised")
    assert len(events(site, limit="Low", severity="alarm")) == 1
