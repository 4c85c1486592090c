"""History lacks no published estimate in silence, and an orderly stop leaves none of it unknown."""

import os
import shutil
import time

import pytest
from asking import running
from harness import BINARY, end, wait_for
from lab import built, estimates, following, promise, soon, time_of


def hides(site, published):
    done = site.query("history", time_of(published[0]), time_of(published[-1]))
    return done.returncode == 0 and not done.stdout


def snapshot_of(site, name):
    site.pause(name)
    os.waitid(os.P_PID, site.running[name].pid, os.WSTOPPED)  # A thread may be renaming a file.
    snapshot = shutil.copytree(site.data_folder(name), site.lab.folder / "snapshot")
    site.resume(name)
    return snapshot


def test_five_estimators_empty_disks_hide_no_loss(lab):
    site = running(lab)
    estimators, stores = site.role("estimator"), site.role("store")
    time.sleep(3)  # Until the stores have an account on their disks.
    site.kill(*stores)
    published = wait_for(lambda: estimates(following(site.feed, 2), time.time() - 1), "estimates")
    site.wipe(*estimators)
    site.start(*estimators)
    wait_for(lambda: site.says("voting", *estimators), "their votes")
    site.start(*stores)

    promise(not soon(lambda: hides(site, published), 45), "history lacks them, and exits with 0")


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

    wait_for(lambda: any(folder.rglob("covers")), "its word of its disk's past")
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

    promise(not soon(lambda: hides(site, published), 25), "history lacks them, and exits with 0")


@pytest.mark.parametrize("was_released", [False, True])
def test_history_is_whole_across_an_orderly_stop_of_the_whole_site(lab, monkeypatch, was_released):
    if was_released:
        monkeypatch.setattr("harness.BINARY", built("released/0.5.0/build/meridian"))
    site = running(lab)
    published = wait_for(lambda: estimates(following(site.feed, 1)), "estimates")
    for name in site.nodes:
        end(site.running[name])
    time.sleep(6)  # Past the estimators' last horizons.
    monkeypatch.setattr("harness.BINARY", BINARY)
    site.start(*site.nodes)
    site.wait_ready()
    done = site.query("history", time_of(published[0]) - 60, time.time())
    assert done.returncode == 0, done.stderr
    assert all(one["digest"] in done.stdout for one in published)
    assert "the estimators' disks" in done.stderr
