"""Open bugs of backups, and of what outlives a restore."""

import os
import subprocess

import pytest
from asking import running
from harness import BINARY, meridian, wait_for
from lab import promise, rows_of
from shelves import RATE, sealed_window


def test_a_backup_with_no_reserve_can_be_pruned_on_a_full_disk_that_makes_no_holes(lab):
    lab.needs("strace")
    (disk := lab.folder / "disk").mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "none", disk]).returncode:
        pytest.skip("it takes the right to mount a small disk")
    lab.callback(subprocess.run, ["umount", disk], check=True)
    site = running(lab, rate=RATE)
    _, span = sealed_window(site)
    wait_for(lambda: site.run("backup", disk / "backup", check=False).returncode == 0, "a backup")
    site.run("retention", 5)
    wait_for(lambda: not rows_of(site.query("export", *span)), "the frames to go")
    (disk / "backup/reserve").unlink()
    room = os.statvfs(disk)
    (disk / "other").write_bytes(bytes(room.f_bfree * room.f_frsize))
    done = subprocess.run(
        ["strace", "-fqq", "-o/dev/null", "-etrace=fallocate", "-einject=fallocate:error=EOPNOTSUPP",
         BINARY, "backup", site.folder, disk / "backup", "--prune"], capture_output=True, text=True)
    promise(done.returncode != 1 or "No space left" not in done.stderr, done.stderr)
    assert "All of it is sound" in meridian("backup", "verify", disk / "backup").stdout
