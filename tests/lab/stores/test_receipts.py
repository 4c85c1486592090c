"""Reads hide no loss, and doubt nothing that is whole."""

import shutil
import time

from circuit import iso
from harness import wait_for
from http_client import Api
from lab import let_pass, next_second, promise, rows_of
from shelves import saved_span


def stop(site):
    for process in site.running.values():
        process.terminate()
    for process in site.running.values():
        process.wait()


def start(site, names):
    site.start(*names)
    wait_for(lambda: site.says("caught_up", *site.role("store")), "the stores")


def test_two_estimators_tell_that_all_other_disks_are_old(lab):
    site = lab.wired().begin()
    intact = site.role("estimator")[3:]
    old = [name for name in site.role("store", "estimator") if name not in intact]
    time.sleep(3)
    stop(site)
    for name in old:
        shutil.copytree(site.data_folder(name), site.logs / name)
    start(site, site.nodes)
    span = let_pass(5)
    assert rows_of(site.query("export", *span))
    stop(site)
    for name in old:
        shutil.rmtree(site.data_folder(name))
        shutil.copytree(site.logs / name, site.data_folder(name))
    start(site, site.nodes.keys() - intact)
    start(site, intact)
    time.sleep(8)
    done = site.query("export", *span)
    assert not rows_of(done)
    promise(done.returncode == 3, "the export has none of the saved frames, and calls itself complete")


def test_a_read_across_an_orderly_stop_is_whole_and_says_what_that_assumes(lab):
    site = lab.wired().begin()
    first = saved_span(site)[0]
    stop(site)
    start(site, site.nodes)
    last = saved_span(site)[1]
    done = site.query("export", first, last)
    assert done.returncode == 0 and "assumes that no disks of the stores were put back" in done.stderr
    answer = Api(site).open("readings", **{"from": iso(first), "to": iso(last)})
    assert answer.status == 200 and "were put back" in answer.headers["Meridian-Assumes"]
    assert "assumes" not in site.query("export", *saved_span(site)).stderr


def test_a_power_cut_that_takes_the_network_first_doubts_only_frames_that_are_missing(lab):
    site = lab.wired().begin()
    first = let_pass(2)[0]
    site.cut(list(site.nodes), list(site.nodes))
    time.sleep(15)
    site.kill(*site.nodes)
    lab.heal()
    time.sleep(2)
    start(site, site.nodes)
    last = next_second()
    time.sleep(6)
    assert site.query("export", first, first + 1).returncode == 0
    done = site.query("export", first, last)
    assert done.returncode == 3 and "unknown whether more frames were saved" in done.stderr
    assert not any("lost_with_disks_until" in site.report(name) for name in site.role("store"))
