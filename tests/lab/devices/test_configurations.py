"""Which configuration, and which PMU, a device's frames are taken for."""

import time

import pytest
from circuit import chain
from harness import wait_for
from lab import edit_rows, let_pass, promise, rows_of, time_of
from devices.test_devices import always, never, promise_archived


def settled_remarks(site, station, start, end, sent_late=()):
    """Waits until none of the span's frames is provisional. A true `late` doesn't count."""

    def export():
        done = site.query("export", start, end, "--stations", station)
        return "provisional" not in done.stderr and rows_of(done)

    def remark(row):
        was_late = row["quality"] == "late" and round(time_of(row) * site.rate) in sent_late
        return "" if was_late else row["quality"]

    return set(map(remark, wait_for(export, "the device's next configuration", 20)))


def relabel(station, readings):
    """Only the configuration shows this edit."""
    return dict(zip(reversed(readings), readings.values()))


def test_frames_are_provisional_until_their_configuration_is_repeated(lab):
    site = lab.wired(pushing=[1]).begin()
    site.meters[1].describes = never
    span = site.let_be_saved(1, 1)
    done = site.query("export", *span, "--stations", 1)
    assert done.returncode == 0 and "provisional" in done.stderr
    assert {row["quality"] for row in rows_of(done)} == {""}
    site.meters[1].describes = always
    assert settled_remarks(site, 1, *span) == {""}


@pytest.mark.parametrize("is_edited", [False, True])
def test_a_stand_in_judges_the_last_frames_of_two_dead_readers(lab, is_edited):
    site = lab.wired(apart=[1]).begin()
    meter = site.meters[1]
    meter.describes = never
    span = site.let_be_saved(1, 1)
    site.kill("concentrator-1", "concentrator-2", "store-1", "store-2")
    if is_edited:
        meter.forge = relabel
    meter.describes = always
    assert settled_remarks(site, 1, *span) == {"unknown configuration" if is_edited else ""}


def test_a_signed_stations_frames_are_confirmed_through_its_agents_death(lab):
    site = lab.wired(chain(3, signed=[1])).begin()
    late_at_the_start = set(site.meters[1].sent_late)
    start, _ = let_pass(1)
    site.agents[1].kill()
    site.agents[1].wait()
    site.spawn("agent", 1, site.meters[1].address)
    assert settled_remarks(site, 1, start - 30, let_pass(2)[1], late_at_the_start) == {""}


def test_a_station_that_moves_to_another_device_has_no_remark(lab):
    site = lab.wired(apart=[1]).begin()
    successor = lab.meter(chain(3), [2, 1], site.rate, stream=60)
    successor.analogs = [(5, 1)]
    site.stage("moved", lambda folder: edit_rows(folder / "stations.csv", lambda row: {
        "address": successor.address} if row["station"] == "1" else {}))
    start = int(time.time())
    site.change_model("model activate", "moved")
    assert settled_remarks(site, 1, start - 30, let_pass(2)[1]) == {""}


def test_a_drained_concentrator_waits_for_the_configuration_of_the_frames_that_it_holds(lab):
    site = lab.wired(apart=[1], paths=1).begin()
    meter = site.meters[1]
    meter.describes, meter.analogs = never, [(5, 1)]
    span = let_pass(1)
    site.spawn("drain", "concentrator-1")
    time.sleep(5)
    meter.describes = always
    promise_archived(site, 1, *span)


def test_a_fresh_reader_takes_no_pdcs_last_pmu_for_the_station_with_its_stream_id(lab):
    site = lab.wired(chain(4), apart=[1], streams={1: 1})
    site.meters[1].stations = [4]  # All that is left in that stream.
    site.launch(*site.nodes)
    site.wait_ready()
    wait_for(lambda: not site.lacking(2, *let_pass(1)), "frames")
    start, end = let_pass(2)
    kept = (end - start) * site.rate - site.lacking(1, start, end)
    promise(not kept, f"{kept} of another PMU's frames are archived as station 1's")
    assert "put pmu=4 in its address" in str(site.report("concentrator-1")["troubled_devices"])
