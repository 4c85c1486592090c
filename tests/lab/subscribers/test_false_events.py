"""Forged, dead and dark buses raise no false alarm, and keep none open."""

import json
import time
from dataclasses import replace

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
