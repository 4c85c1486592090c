"""Devices through the upgrade of a running site."""

import shutil
import time

import pytest
from circuit import chain
from devices.test_absent_concentrators import await_only_reader
from devices.test_devices import CONFIGURATION_CHANGING, always, never, promise_archived
from harness import BINARY, wait_for
from lab import built, let_pass, next_second


def test_an_upgrade_loses_no_frame_of_an_agent_or_of_a_device_that_takes_two_clients(lab, monkeypatch):
    def readers_of(station):
        return sum(station in site.report(name)["station_ids"] for name in site.role("concentrator"))

    program = lab.folder / "meridian"
    shutil.copy(built("released/0.5.0/build/meridian"), program)
    monkeypatch.setattr("harness.BINARY", program)
    site = lab.wired(chain(4), apart=[2, 4], by_agent=[3], paths={1: 2, 2: 1, 3: 2, 4: 1})
    site.up()
    site.wait_ready()
    wait_for(lambda: readers_of(2) == readers_of(4) == 1, "one reader")
    site.meters[2].clients_max = 1
    site.let_be_saved(1, 1, 2, 3, 4)

    start = next_second()
    program.unlink()
    shutil.copy(BINARY, program)
    assert "will lose the frames that come while it restarts: 2\n" in site.run("upgrade").stdout
    _, until = let_pass(1)
    wait_for(lambda: not any(site.lacking(station, start, until) for station in (1, 3, 4)), "every frame")
    print("one client lost", site.lacking(2, start, until))
    site.let_be_saved(1, 2)
    wait_for(lambda: readers_of(4) == 1, "one reader again")
    assert "go back" not in site.run("upgrade").stdout


@pytest.mark.parametrize("way", ["restart", "salvage"])
def test_the_frames_that_release_0_5_held_as_it_was_killed_are_archived(lab, monkeypatch, way):
    released = built("released/0.5.0/build/meridian")
    for module in "harness", "lab":
        monkeypatch.setattr(f"{module}.BINARY", released)
    site = lab.wired(paths=1).begin()
    await_only_reader(site, "concentrator-1")
    meter, disk = site.meters[1], site.data_folder("concentrator-1")
    meter.clients_max, meter.describes, meter.statuses[1] = 1, never, CONFIGURATION_CHANGING
    span = let_pass(2)
    wait_for(lambda: time.time() - span[1] > 0.5, "their sync")
    site.kill(*site.nodes)
    assert list(disk.glob("held-*"))
    meter.silent, meter.describes = True, always
    monkeypatch.undo()
    site.start(*site.nodes.keys() - {"concentrator-1"})
    wait_for(lambda: site.says("caught_up", *site.role("store")), "the stores")
    assert site.lacking(1, *span)
    if way == "restart":
        site.start("concentrator-1")
        wait_for(lambda: not list(disk.glob("held-*")), "the files to go")
    else:
        site.run("roster salvage", "concentrator-1", disk)
    # Its reader stops the stream for a moment now and then, to get an answer.
    unsent = set(range(span[0] * site.rate, span[1] * site.rate)) - set(meter.delivered)
    assert len(unsent) < site.rate
    for station in site.meters:
        promise_archived(site, station, *span, spare=len(unsent), patience_s=20)
