"""Reads hide no loss, and doubt nothing that is whole."""

import shutil
import time

from harness import wait_for
from lab import let_pass, next_second, promise, rows_of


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


def test_a_power_cut_that_takes_the_network_first_leaves_no_doubt_of_the_disks(lab):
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
    done = site.query("export", first, last)
    promise(done.returncode == 0, done.stderr.splitlines()[-1])
