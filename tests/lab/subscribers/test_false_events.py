"""Events are told as they happened. Forged, dead and dark buses raise none, and keep none open."""

import json
import shutil
import time
from dataclasses import replace

import pytest
from asking import await_watching, events, running, set_limits
from circuit import LINE, Circuit, estimate, iso, polar, tripped
from harness import read_rows, wait_for
from http_client import Api
from lab import bus_of, following, promise, soon

LOW = {"name": "Low", "kind": "voltage", "low": 0.96, "delay_s": 0}


def ring(**more):
    return Circuit({(bus, bus % 8 + 1): LINE for bus in range(1, 9)}, dict.fromkeys(range(1, 9), 60 + 9j),
                   {1: 1.03, 5: 1.03}, **more)


def told_of(lab, grid, snapshots, *kinds):
    """The events in a file of 60 snapshots a second."""
    estimate(lab.folder, grid.write(lab.folder), snapshots)
    told = read_rows(lab.folder / "out" / "events.csv")
    return [one for one in told if not kinds or one["kind"] in kinds]


def turned(snapshot, degrees, stations):
    return {key: value * polar(1, degrees * (key[0] in stations)) for key, value in snapshot.items()}


def texts(told):
    return [one["text"] for one in told]


def test_a_forger_who_drops_signed_frames_gets_no_alarm_confirmed(lab):
    grid = ring(signed=(1,))
    # The forged angles make one whole turn between the signed station's frames.
    forged = [turned(grid.snapshot(absent=[1] * (frame % 28 > 3)), 360 * (frame // 4) / 7, range(2, 9))
              for frame in range(900)]
    told = told_of(lab, grid, [grid.snapshot()] * 240 + forged)
    promise(not (false := [one for one in told if one["status"] == "confirmed"]), texts(false))


def test_a_dead_buses_noise_raises_no_frequency_alarm(lab):
    grid = Circuit(dict.fromkeys([(1, 2), (2, 3), (1, 3), (3, 4), (4, 5)], LINE),
                   dict.fromkeys(range(2, 6), 50 + 9j), {1: 1.03, 5: 1.02})
    dead = tripped(grid, (3, 4), plants={1: 1.03})
    told = told_of(lab, grid, [grid.snapshot()] * 180 + [dead.snapshot()] * 1200, "limit")
    promise(not (false := [one for one in told if "frequency" in one["limit"]]), texts(false))


def test_a_dark_bus_that_had_recovered_keeps_no_alarm_open_after_a_restart(lab):
    grid = Circuit({(1, 2): LINE, (2, 3): LINE}, {2: 90 + 9j, 3: 90 + 9j}, {1: 1.03}, {1: [], 2: [], 3: []})
    site = running(lab, grid, apart=[1])
    await_watching(site)
    set_limits(site, LOW)
    site.become(replace(grid, plants={1: 0.9}))
    wait_for(lambda: any(len(one["buses"]) == 3 for one in events(site, limit="Low")), "a shared alarm")
    site.become(replace(grid, loads={2: 90 + 9j, 3: 90 + 200j}))
    following(site.feed, 4)
    site.meters[1].silent = True
    site.feed.next(lambda one: bus_of(one, 1)["status"] == "unobservable")
    site.restart("gateway-1")
    time.sleep(12)
    site.become(grid)
    promise(soon(lambda: all("ended" in one for one in events(site, limit="Low")), 10),
            "no bus is known to be outside, and the alarm is open")


def test_a_short_circuit_is_told_though_the_first_gateway_pauses(lab):
    grid = ring(signed=(3,))
    site = running(lab, grid, rate=30, wait_ms=80, deadline_ms=250)
    await_watching(site)

    def is_missed(pauses):
        following(site.feed, 4)
        start, before = time.time(), len(events(site, kind="fault"))
        if pauses:
            site.pause("gateway-1")
        time.sleep(0.1)
        site.become(replace(grid, loads=grid.loads | {3: 500 + 5000j}))
        time.sleep(0.13)
        site.become(grid)
        time.sleep(0.4)
        site.resume("gateway-1")
        span = {"from": iso(start), "to": iso(time.time())}
        told = soon(lambda: len(events(site, kind="fault")) > before, 12)
        return not told and not json.load(Api(site).open("events", **span))["unwatched"]

    assert not is_missed(pauses=False)
    promise(not any(is_missed(pauses=True) for _ in range(4)), "it is untold, and its span is called watched")


def test_a_units_second_trip_is_told(lab):
    grid = ring(signed=(5,))
    on, off = grid.snapshot(), replace(grid, plants={1: 1.03}).snapshot()
    told = told_of(lab, grid, [on] * 600 + [off] * 600 + [on] * 360 + [off] * 600, "generation loss")
    assert told
    promise(len(told) == 2, texts(told))


def test_the_trip_of_an_unmetered_branch_is_told(lab):
    grid = ring(signed=(2,))
    grid = replace(grid, meters=grid.meters | {1: [8], 2: [3]}, loads=grid.loads | {2: 0j})
    told = told_of(lab, grid, [grid.snapshot()] * 600 + [tripped(grid, (1, 2)).snapshot()] * 600)
    promise(any(one["branch"] == "1-2/1" for one in told), texts(told))


def test_an_unseen_split_is_not_told_as_a_loss(lab):
    grid = Circuit({(bus, bus + 1): LINE for bus in range(1, 6)}, {2: 30 + 5j, 3: 30 + 5j, 4: 200 + 20j},
                   {1: polar(1.03, 5), 6: 1.03}, {1: [2], 2: [1, 3], 5: [4, 6], 6: [5]}, signed=(2, 5))
    apart = [turned(tripped(grid, (3, 4)).snapshot(), -0.06 * frame, [5, 6]) for frame in range(600)]
    told = told_of(lab, grid, [grid.snapshot()] * 600 + apart, "generation loss", "load loss")
    promise(not [one for one in told if one["status"] == "confirmed"], texts(told))


def test_a_fast_oscillation_is_not_told_at_a_false_frequency(lab):
    grid = ring(signed=(1, 5))
    swing = [replace(grid, plants={1: 1.03, 5: polar(1.03, degrees)}).snapshot()
             for frame in range(60) for degrees in [4 * polar(1, 360 * 13 * frame / 60).imag]]
    told = told_of(lab, grid, [grid.snapshot()] * 300 + swing * 40, "oscillation")
    promise(all(abs(float(one["hz"]) - 13) < 0.2 for one in told), texts(told))


def swinging(grid, hz, seconds):
    angles = (8 * polar(1, 360 * hz * frame / 60).imag for frame in range(60 * seconds))
    return [replace(grid, plants={1: 1.03, 5: polar(1.03, degrees)}).snapshot() for degrees in angles]


@pytest.mark.parametrize("hz", [10.7, 13.37, 18.2, 26.5])
def test_a_fast_oscillation_has_its_own_frequency_and_leaves_no_slow_one_when_it_stops(lab, hz):
    grid = ring(signed=(1, 5))
    calm = [grid.snapshot()]
    [told] = told_of(lab, grid, calm * 300 + swinging(grid, hz, 25) + calm * 1800, "oscillation")
    assert float(told["hz"]) == pytest.approx(hz, abs=0.01) and told["ended"]
    assert float(told["mw"]) == pytest.approx(243, rel=0.1)


def test_a_plants_answer_to_an_unseen_trip_and_reclosing_is_no_loss(lab):
    grid = ring(signed=(2,))
    grid = replace(grid, meters=grid.meters | {2: [1], 3: [4]}, loads=grid.loads | {3: 150 + 9j})
    closed, opened = [grid.snapshot()] * 300, [tripped(grid, (2, 3)).snapshot()] * 600
    [told] = told_of(lab, grid, closed + opened + closed)
    assert (told["kind"], told["branch"]) == ("line trip", "2-3/1")
    assert [told[when][17:21] for when in ("time", "ended")] == ["05.0", "16.0"]  # Seen closed for 1 s.


def test_a_load_that_moves_to_the_next_bus_is_no_trip_of_the_branch_between(lab):
    grid = ring(signed=(2,))
    grid = replace(grid, meters=grid.meters | {2: [1], 3: [4]}, loads=grid.loads | {3: 150 + 9j})
    moved = replace(grid, loads=grid.loads | {2: 1 + 0j, 3: 209 + 18j})
    assert not told_of(lab, grid, [grid.snapshot()] * 300 + [moved.snapshot()] * 300, "line trip")


def test_the_size_of_a_loss_is_within_its_stated_error(lab):
    grid = ring(signed=(5,))
    after = replace(grid, loads=grid.loads | {3: 0j})
    [told] = told_of(lab, grid, [grid.snapshot()] * 300 + [after.snapshot()] * 300, "load loss")
    assert abs(float(told["mw"]) - 60 * abs(grid.voltage[3]) ** 2) <= float(told["mw_error"]) < 6


@pytest.mark.parametrize("hz", [51, 68])
def test_an_island_far_from_nominal_has_its_own_frequency(lab, hz):
    grid = ring()
    apart = tripped(grid, (3, 4), (6, 7)).snapshot()
    slipping = [turned(apart, 6 * (hz - 60) * frame, [4, 5, 6]) for frame in range(300)]
    told = told_of(lab, grid, [grid.snapshot()] * 120 + slipping, "island", "limit")
    assert [round(float(one["hz"]), 1) for one in told] == [hz, hz]


def test_a_plant_that_a_rejoining_island_relieves_has_lost_nothing(lab):
    grid = Circuit(dict.fromkeys([(1, 2), (2, 3), (3, 4), (3, 5)], LINE), {2: 200 + 9j, 3: 30 + 5j},
                   {1: 1.03, 4: 1.03, 5: 1.03}, signed=(1,))
    apart = turned(tripped(grid, (2, 3)).snapshot(), -30, [3, 4, 5])
    told = told_of(lab, grid, [apart] * 300 + [grid.snapshot()] * 300, "generation loss", "load loss")
    promise(not told, texts(told))


@pytest.mark.parametrize("closes", [False, True])
def test_a_line_that_is_switched_far_away_hides_no_loss(lab, closes):
    lines = dict.fromkeys([*((bus, bus + 1) for bus in range(1, 11)), (9, 11)], LINE / 3)
    loads = dict.fromkeys([3, 4, 5, 6, 7, 8, 10], 5 + 1j) | {2: 600 + 9j, 11: 380 + 9j}
    before = Circuit(lines, loads, {1: 1.03, 9: 1.03})
    after = replace(before, loads=loads | {2: 200 + 3j})
    stages = (tripped(before, (9, 11)), after) if closes else (before, tripped(after, (9, 11)))
    told = told_of(lab, before, [stages[0].snapshot()] * 300 + [stages[1].snapshot()] * 300, "load loss")
    promise([one["bus"] for one in told] == ["2"], texts(told))


def test_a_loss_beside_a_plant_that_has_no_station_is_told(lab):
    grid = Circuit(dict.fromkeys([(1, 2), (2, 3), (3, 4), (1, 3)], 2 * LINE), {2: 80 + 20j, 3: 120, 4: 60},
                   {1: 1.03}, {2: [1, 3], 4: [3]}, signed=(2, 4))
    lost = replace(grid, loads=grid.loads | {2: 1})
    told = told_of(lab, grid, [grid.snapshot()] * 300 + [lost.snapshot()] * 300)
    promise([(one["kind"], one["bus"]) for one in told] == [("load loss", "2")], texts(told))


def test_a_tripped_line_gets_no_flow_from_the_voltage_that_another_gives(lab):
    lengths = {(1, 2): 0.7, (1, 3): 0.7, (3, 4): 0.76, (4, 5): 0.78,
               (5, 6): 0.7, (6, 7): 0.31, (6, 8): 0.73, (1, 6): 0.61}
    grid = Circuit({ends: LINE * length for ends, length in lengths.items()},
                   {1: 120 + 12j, 4: 20 + 2j, 5: 120 + 12j, 6: 400 + 40j, 7: 60 + 6j},
                   {bus: polar(1.03, degrees) for bus, degrees in {3: -0.3, 8: -1.0, 2: 1.3}.items()},
                   {2: [1], 4: [5], 6: [7, 8, 1], 7: [6]}, signed=(2, 4, 6))
    told = told_of(lab, grid, [grid.snapshot()] * 150 + [tripped(grid, (1, 6)).snapshot()] * 200)
    promise([float(one["mw"]) for one in told] == [pytest.approx(230, abs=10)], texts(told))


def test_a_trip_hides_no_loss_of_a_load_that_has_no_machine(lab):
    grid = Circuit(dict.fromkeys([(1, 2), (2, 3), (1, 3), (2, 4), (2, 5)], LINE / 3), {2: 700 + 9j, 3: 400},
                   dict.fromkeys([1, 4, 5], 1.03))
    after = tripped(grid, (1, 3), loads={2: 350, 3: 400})
    told = told_of(lab, grid, [grid.snapshot()] * 150 + [after.snapshot()] * 200, "load loss")
    promise([one["bus"] for one in told] == ["2"], texts(told))


def test_a_small_forced_oscillation_is_told_beside_a_larger_swing(lab):
    grid = ring(signed=(1, 5))

    def is_told(swing_degrees):
        snapshots = [replace(grid, plants={1: 1.03, 5: polar(1.03, polar(swing_degrees, 3 * frame).imag)},
                             loads=grid.loads | {3: 60 + 9j + polar(30, 3.3 * frame).imag}).snapshot()
                     for frame in range(2700)]
        told = told_of(lab, grid, [grid.snapshot()] * 300 + snapshots, "oscillation")
        shutil.rmtree(lab.folder / "out")
        return any(abs(float(one["hz"]) - 0.55) < 0.01 for one in told)

    assert is_told(0)
    promise(is_told(8), "31 MW at 0.55 Hz go untold beside 240 MW at 0.5 Hz")
