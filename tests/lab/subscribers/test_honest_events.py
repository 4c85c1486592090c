"""An event has a name only on evidence, and what is uncertain or can't be watched is declared."""

import json
import shutil
from dataclasses import replace

import pytest
from asking import await_watching, running
from circuit import LINE, Circuit, chain, estimate, polar, tripped
from harness import read_rows, wait_for
from http_client import Api
from lab import promise, time_of
from subscribers.test_false_events import ring, swinging, texts, told_of, turned


def happening(grid, kind):
    """Sixty snapshots a second."""
    if kind == "oscillation":
        return swinging(grid, 0.5, 40)
    if kind == "load loss":
        return [replace(grid, loads=grid.loads | {3: 0j}).snapshot()] * 600
    if kind == "limit":
        return [turned(grid.snapshot(), 2 * frame, grid.buses) for frame in range(600)]
    apart = tripped(grid, (3, 4), (6, 7)).snapshot()
    return [turned(apart, 0.6 * frame, [4, 5, 6]) for frame in range(900)]


@pytest.mark.parametrize("kind, rate", [("limit", 2), ("load loss", 5), ("oscillation", 5), ("island", 5)])
def test_an_event_that_only_slow_stations_see_is_told_or_in_a_blind_spot(lab, kind, rate):
    grid = ring()
    grid = replace(grid, meters=grid.meters | {3: [2], 4: [5], 6: [5], 7: [8]}) if kind == "island" else grid
    snapshots = [grid.snapshot()] * 300 + happening(grid, kind)

    def is_told(rate):
        tables = grid.write(folder := lab.folder / str(rate), lambda one: {"rate": 60 if one == 1 else rate})
        # One current at the full rate gives the file its timestamps, and shows no bus.
        estimate(folder, tables, [{(1, "I2"): one[1, "I2"]} if frame % (60 // rate) else one
                                  for frame, one in enumerate(snapshots)])
        return any(one["kind"] == kind for one in read_rows(folder / "out" / "events.csv"))

    def blind_buses(rate):
        return {int(bus) for one in read_rows(lab.folder / str(rate) / "out" / "blind_spots.csv")
                if one["kind"] == kind for bus in one["buses"].split()}

    assert is_told(60) and not blind_buses(60)
    promise(is_told(rate) or blind_buses(rate) >= {3, 4, 5, 6}, f"it is untold at {rate} frames a second")


def test_a_metered_trip_is_told_if_a_plant_at_its_silent_end_takes_up_the_flow(lab):
    grid = ring()
    grid = replace(grid, meters=grid.meters | {3: [4]}, plants=grid.plants | {2: polar(1.03, -4)})

    def is_told(absent):
        snapshots = [grid.snapshot(absent)] * 300 + [tripped(grid, (1, 2)).snapshot(absent)] * 600
        told = told_of(lab, grid, snapshots, "line trip")
        shutil.rmtree(lab.folder / "out")
        return told

    assert is_told(absent=[])
    promise(is_told(absent=[2]), "it is untold")


def test_a_plant_that_takes_up_a_tripped_lines_flow_is_no_loss(lab):
    grid = ring()
    grid = replace(grid, meters=grid.meters | {3: [4]})
    told = told_of(lab, grid, [grid.snapshot([2])] * 300 + [tripped(grid, (1, 2)).snapshot([2])] * 600)
    assert any(one["kind"] == "line trip" for one in told)
    promise(not (false := [one for one in told if one["kind"].endswith("loss")]), texts(false))


def test_an_island_that_formed_in_the_dark_has_its_true_time_in_its_range(lab):
    grid = Circuit(dict.fromkeys([(1, 2), (2, 3), (3, 4), (3, 5), (4, 5), (5, 6), (6, 7)], LINE / 4),
                   {2: 20 + 3j, 3: 20 + 3j, 4: 150 + 9j, 5: 80 + 9j, 6: 400}, {1: 1.03, 7: polar(1.03, -5)},
                   {1: [2], 3: [2, 4, 5], 4: [3, 5], 6: [5, 7]})
    apart = tripped(grid, (5, 6))
    seen = apart.snapshot()
    snapshots = [grid.snapshot()] * 300 + [apart.snapshot([6])] * 240
    snapshots += [turned(seen, -0.6 * frame, [6]) for frame in range(240, 900)]
    [island] = told_of(lab, grid, snapshots, "island")
    earliest = time_of({"time": island["time_earliest"] or island["time"]})
    promise(1.8e9 + 4.5 < earliest <= 1.8e9 + 5 <= time_of(island), island)


def test_a_plant_that_starts_at_full_output_is_a_disturbance(lab):
    grid = ring()
    grid = replace(grid, loads=grid.loads | {5: 0j})
    off = replace(grid, plants={1: 1.03})
    [told] = told_of(lab, grid, [off.snapshot()] * 300 + [grid.snapshot()] * 300)
    assert told["kind"] == "disturbance" and abs(time_of(told) - (1.8e9 + 5)) < 0.1


def test_a_slow_site_says_what_it_cannot_watch(lab):
    site = running(lab, rate=5)
    await_watching(site)
    [spot] = wait_for(lambda: [one for one in json.load(Api(site).open("events")).get("blind_spots", [])
                               if "line trip" not in one["kinds"]], "a blind spot")
    assert "load loss" in spot["kinds"] and "limit" not in spot["kinds"] and "to" not in spot
    assert spot["text"] in site.run("events").stderr


def test_a_dark_bus_is_a_blind_spot(lab):
    site = running(lab, chain(4), apart=[3, 4])
    await_watching(site)
    site.meters[3].silent = site.meters[4].silent = True

    def dark_now():
        spots = json.load(Api(site).open("events")).get("blind_spots", [])
        return [one for one in spots if "to" not in one and "line trip" in one["kinds"] and 4 in one["buses"]]

    wait_for(dark_now, "a blind spot")
    assert "no value was known" in site.run("events", check=False).stderr
    site.meters[3].silent = site.meters[4].silent = False
    wait_for(lambda: not dark_now(), "it to end")


def test_a_load_that_is_switched_off_at_the_end_of_a_line_is_no_trip(lab):
    grid = Circuit(dict.fromkeys([(1, 2), (2, 3), (1, 3), (3, 4)], LINE),
                   {2: 80 + 9j, 3: 60 + 9j, 4: 70 + 9j}, {1: 1.02}, {1: [2, 3], 2: [1, 3], 3: [1, 2, 4]})
    off = replace(grid, loads=grid.loads | {4: 0j})
    [told] = told_of(lab, grid, [grid.snapshot()] * 300 + [off.snapshot()] * 600)
    assert (told["kind"], told["bus"]) == ("load loss", "4")
