"""A plain device is read by a concentrator that can deliver its frames, and none that it read is lost."""

import shutil
import time

import pytest
from harness import wait_for
from http_client import Api, operator_token
from lab import USUAL_TIMES, let_pass, next_second, promise, rows_of, soon
from devices.test_devices import always, announce_a_change, never, promise_archived
from devices.test_devices import promise_both_paths_after_hang_ups
from devices.test_readers import edit_station, remarks, site_whose_only_reader_is_cut_off


def test_a_device_that_has_hung_up_at_a_rivals_pace_keeps_both_paths(lab):
    promise_both_paths_after_hang_ups(lab, 10, 0.2)


def test_a_concentrator_that_is_banned_over_http_lets_go_of_its_device(lab):
    site, reader = site_whose_only_reader_is_cut_off(lab)
    Api(site, token=operator_token(site)).change(action="ban", concentrator=reader)
    lab.heal()
    promise(soon(lambda: not site.lacking(1, *let_pass(1)), 8), "no frame of the device is archived")


def test_a_concentrator_that_is_cut_off_keeps_its_device_and_saves_its_frames_afterwards(lab):
    site, _ = site_whose_only_reader_is_cut_off(lab)
    span = let_pass(2)
    lab.heal()
    promise_archived(site, 1, span[0] - 4, let_pass(3)[1], patience_s=8)


@pytest.mark.parametrize("dismissal", ["ban", "roster remove"])
def test_a_concentrator_that_missed_its_dismissal_lets_go_when_a_node_refuses_it(lab, dismissal):
    site = lab.wired(apart=[1], paths=1)
    site.meters[1].clients_max = 1
    site.begin().kill("concentrator-1")
    shutil.copytree(site.folder, site.logs / "old", ignore=shutil.ignore_patterns("*-?"))
    site.run(dismissal, "concentrator-1")
    core = site.role("store", "estimator")
    site.kill("concentrator-2", "concentrator-3")
    for name in core:
        site.pause(name)
    site.launch("concentrator-1", folder=site.logs / "old")
    wait_for(lambda: any(site.meters[1]._clients.values()), "it to read the device")
    for name in core:
        site.resume(name)
    promise(soon(lambda: not site.meters[1]._clients, 20), "it keeps the device from its stand-ins")


def test_a_device_with_one_path_loses_only_a_moment_to_a_dead_concentrator_and_that_is_told(lab):
    site = lab.wired(paths=1, rate=60, **USUAL_TIMES).begin()
    start = next_second()
    time.sleep(1)
    site.kill("concentrator-1")
    wait_for(lambda: not site.lacking(1, *let_pass(2)), "a stand-in")
    promise_archived(site, 1, start, start + 3, spare=site.rate * 0.6, patience_s=0)
    [row] = rows_of(site.query("completeness", start, start + 3, "--stations", 1))
    assert int(row["due"]) - int(row["present"]) == site.lacking(1, start, start + 3)


def test_frames_of_an_outage_of_the_stores_outlast_their_only_concentrator(lab):
    site = lab.wired(paths=1).begin()
    site.kill(*site.role("store"))
    span = let_pass(4)
    site.kill("concentrator-1")
    site.start("concentrator-1", *site.role("store"))
    promise_archived(site, 1, *span, patience_s=30)
    assert not any("late" in remark or "time" in remark for remark in remarks(site, 1, span))


@pytest.mark.parametrize("why", ["held", "on their way"])
def test_frames_of_an_address_that_no_model_has_any_more_are_awaited(lab, why):
    site = lab.wired(apart=[1]).begin()
    meter = site.meters[1]
    site.stage("without", edit_station(1, lambda row: {"address": ""}))
    if why == "held":
        meter.describes = never
        announce_a_change(meter, 1)
    else:
        meter.behind = 5 * site.rate
    start = next_second()
    site.change_model("model activate", "without")
    time.sleep(3)
    meter.describes = always
    promise_archived(site, 1, start, start + 3, patience_s=10)
