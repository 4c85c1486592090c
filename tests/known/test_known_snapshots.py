"""Open bugs that take a disk which has gone back in time."""

import os
import shutil
import time

import pytest
from asking import line, promise_estimates_lack, report, running
from harness import wait_for
from http_client import operator_api
from lab import estimates, following, promise, soon, time_of


def snapshot_of(site, name):
    site.pause(name)
    os.waitid(os.P_PID, site.running[name].pid, os.WSTOPPED)  # A thread may be renaming a file.
    snapshot = shutil.copytree(site.data_folder(name), site.lab.folder / "snapshot")
    site.resume(name)
    return snapshot


def test_an_estimate_has_the_first_report_or_says_so_after_a_store_goes_back_in_time(lab):
    site = running(lab)
    api, stores = operator_api(site), site.role("store")
    folder = site.data_folder(stores[2])
    wait_for((folder / "switching").exists, "its file of reports")
    snapshot = snapshot_of(site, stores[2])
    site.kill(*stores[3:])
    site.cut(site.role("estimator"), stores)
    time.sleep(4)  # Until those links close, the stores still get through on them.
    report(api, line(1, 2, False))
    site.kill(*stores[:2])
    site.wipe(stores[2])
    snapshot.rename(folder)
    site.start(*stores[2:])
    lab.heal()
    time.sleep(5)
    promise_estimates_lack(
        site, lambda one: "switching" not in one and not one["measurements"] and "no report and no doubt")
    if "switching" in site.feed.next():
        pytest.skip("the report reached the estimators before their links closed")


def test_an_old_disk_hides_no_loss_though_its_estimator_starts_twice(lab):
    site = running(lab)
    estimators, stores = site.role("estimator"), site.role("store")
    old, holders, others = estimators[0], estimators[1:3], estimators[3:]
    folder = site.data_folder(old)

    def keep_cut_off(*more):
        """Only the cut between the holders and the stores stays, and any that is given."""
        for name in holders:
            site.pause(name)
        lab.heal()
        for sides in (holders, stores), *more:
            site.cut(*sides)
        for name in holders:
            site.resume(name)

    wait_for(lambda: any(folder.rglob("known-from")), "its word of its disk's past")
    snapshot = snapshot_of(site, old)
    site.cut([old, *holders], stores + others)
    time.sleep(5)  # Until those links close, estimates still get through on them.
    published = wait_for(lambda: estimates(following(site.feed, 1), time.time() - 1), "estimates")
    time.sleep(13)  # The others will fetch the last 10 s.
    site.wipe(old)
    snapshot.rename(folder)
    keep_cut_off(([old, *holders], others))
    site.start(old)
    time.sleep(3)  # It hears the holders, who are too few to register it.
    site.kill(old)
    site.start(old)
    keep_cut_off()
    wait_for(lambda: site.report(old).get("voting"), "its vote")
    time.sleep(2)
    site.kill(*holders)

    def hides_them():
        done = site.query("history", time_of(published[0]), time_of(published[-1]))
        return done.returncode == 0 and not done.stdout

    promise(not soon(hides_them, 25), "history lacks them, and exits with 0")
