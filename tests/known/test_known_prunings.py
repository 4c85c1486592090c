"""Open bugs that take a restore of what retention had deleted."""

import os
import shutil
import subprocess

import pytest
from asking import running
from harness import meridian, wait_for
from lab import promise, rows_of, soon
from shelves import RATE, sealed_window


def test_pruning_on_a_full_disk_spares_what_a_restored_site_keeps(lab):
    def back_up():
        wait_for(lambda: site.run("backup", disk / "backup", check=False).returncode == 0, "a backup")

    def restore():
        site.kill(*site.nodes)
        shutil.rmtree(site.folder)
        meridian("restore", disk / "backup", site.folder)
        site.start(*site.nodes)
        wait_for(lambda: site.says("caught_up", *site.role("store")), "the stores")

    (disk := lab.folder / "disk").mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=48m", "none", disk]).returncode:
        pytest.skip("it takes the right to mount a small disk")
    lab.callback(subprocess.run, ["umount", disk], check=True)
    site = running(lab, rate=RATE)
    _, span = sealed_window(site)
    back_up()
    site.run("retention", 5)
    wait_for(lambda: not rows_of(site.query("export", *span)), "the frames to go")
    back_up()
    restore()
    wait_for(lambda: site.run("retention", 0, check=False).returncode == 0, "the change")
    assert (lacking := site.lacking(1, *span)) < RATE
    (disk / "backup/reserve").unlink()  # Or it would have room to fetch them again.
    room = os.statvfs(disk)
    (disk / "other").write_bytes(bytes(room.f_bfree * room.f_frsize))
    site.run("backup", disk / "backup", "--prune", check=False)
    (disk / "other").unlink()
    restore()
    promise(soon(lambda: site.lacking(1, *span) <= lacking, 2),
            f"it has lost {site.lacking(1, *span)} frames")
