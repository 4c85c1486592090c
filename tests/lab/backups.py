"""What the tests of pruned backups share."""

import os
import shutil
import subprocess

import pytest
from harness import meridian, wait_for
from lab import rows_of
from shelves import RATE, WINDOW, sealed_window


def small_disk(lab, size):
    (disk := lab.folder / "disk").mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "none", disk]).returncode:
        pytest.skip("it takes the right to mount a small disk")
    lab.callback(subprocess.run, ["umount", disk], check=True)
    return disk


def fill(disk):
    room = os.statvfs(disk)
    (disk / "other").write_bytes(bytes(room.f_bfree * room.f_frsize))


def insist(site, *command):
    wait_for(lambda: site.run(*command, check=False).returncode == 0, f"`{command[0]}`")


def restore(site, backup):
    site.kill(*site.nodes)
    shutil.rmtree(site.folder)
    meridian("restore", backup, site.folder)
    site.start(*site.nodes)
    insist(site, "readmit")
    wait_for(lambda: site.says("caught_up", *site.role("store")), "the stores")


def rescue_frames(site, backup):
    """Restores from a run after their deletion, and ends retention. Returns as `sealed_window` does."""
    window, span = sealed_window(site)
    insist(site, "backup", backup)
    site.run("retention", 5)
    wait_for(lambda: not rows_of(site.query("export", *span)), "the frames to go")
    insist(site, "backup", backup)
    restore(site, backup)
    insist(site, "retention", 0)
    return window, span


def rescue_estimates(site, backup):
    """Restores from a run after their deletion. Returns a window, a span in it, and one in the next."""
    window, span = sealed_window(site)
    start = (window + 1) * WINDOW // RATE + 1
    later = start, start + 2
    wait_for(lambda: site.history(*span) and site.history(*later), "the estimates")
    insist(site, "backup", backup)
    site.run("retention", 3600, "--estimates", 5)
    wait_for(lambda: not site.history(*span) and not site.history(*later), "the estimates to go")
    insist(site, "backup", backup)
    restore(site, backup)
    wait_for(lambda: site.history(*span) and site.history(*later), "the estimates to be back")
    return window, span, later
