"""Open bugs that stop or refuse sound work, or doubt sound data."""

import os
import subprocess
import time

import pytest
from asking import running
from harness import wait_for
from http_client import Api
from lab import firsts, promise, rows_of, soon, time_of
from operating.test_restores import back_up, lose_and_restore
from shelves import RATE, WINDOW, sealed_window


def test_a_backup_can_be_pruned_on_a_disk_that_other_files_have_filled(lab):
    disk = lab.folder / "disk"
    disk.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "none", disk]).returncode:
        pytest.skip("it takes the right to mount a small disk")
    lab.callback(subprocess.run, ["umount", disk], check=True)
    site = running(lab, rate=RATE)
    _, span = sealed_window(site)
    wait_for(lambda: site.run("backup", disk / "backup", check=False).returncode == 0, "a backup")
    site.run("retention", 5)
    wait_for(lambda: not rows_of(site.query("export", *span)), "the frames to go")
    room = os.statvfs(disk)
    (disk / "other").write_bytes(bytes(room.f_bfree * room.f_frsize))
    done = site.run("backup", disk / "backup", "--prune", check=False)
    promise(done.returncode != 1 or "No space left" not in done.stderr, done.stderr)


def test_an_http_stream_gets_no_skips_of_the_future_from_clocks_that_start_ahead(lab):
    site = lab.wired()
    site.meters[1].silent = True
    site.give_clocks(*site.nodes)(600)
    site.start(*site.nodes)
    api = Api(site)
    records = site.stream(wait_for(lambda: (got := api.open("live")).status == 200 and got, "a stream"))
    promise(not soon(lambda: any(time_of(one) > time.time() + 60 for one in firsts(records)), 30),
            "it skips timestamps that are ten minutes ahead")


def test_a_restore_doubts_only_the_last_twenty_seconds_before_its_backup(lab):
    site = running(lab)
    start = time.time()
    if (left_s := -start % (WINDOW / site.rate)) < 20:  # The backup must fall in or just after its window.
        start += left_s + 0.1
    time.sleep(start + 1 + 23 - time.time())
    back_up(site)

    def doubts():
        reads = [site.query(command, start, start + 1) for command in ("export", "history")]
        return [done.stderr for done in reads if done.returncode]

    assert not doubts()
    lose_and_restore(site)
    promise(soon(lambda: not doubts(), 10), doubts())
