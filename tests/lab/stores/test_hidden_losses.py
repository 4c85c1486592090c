"""What is gone from every store is still known to have been there."""

import re
import shutil
import time

import pytest
from asking import running
from circuit import iso
from harness import meridian, wait_for
from lab import promise, rows_of, soon
from shelves import RATE, blocks, saved_span, sealed_window


def test_an_archive_whose_disks_were_all_emptied_does_not_read_as_complete(lab):
    site = running(lab)
    span, emptied = saved_span(site), site.role("store", "estimator")
    time.sleep(10)
    site.wipe(*emptied)
    site.start(*emptied)
    promise(not soon(lambda: (done := site.query("export", *span)).returncode == 0 and not rows_of(done), 40),
            "a saved second is gone, and `export` exits with 0")


def test_an_archive_whose_machines_were_all_installed_afresh_does_not_read_as_complete(lab):
    site = running(lab)
    span = saved_span(site)
    site.wipe(*site.nodes)
    for marker in site.folder.glob("*.has_run"):
        marker.unlink()
    site.start(*site.nodes)
    wait_for(lambda: site.query("export", *saved_span(site)).returncode == 0, "new frames to read as whole")
    done = site.query("export", *span)
    assert done.returncode == 3 and "unknown whether more frames were saved" in done.stderr


@pytest.mark.parametrize("witness", ["gateways", "folder"])
def test_one_kind_of_witness_shows_that_an_emptied_archive_had_a_past(lab, witness):
    span = saved_span(site := lab.wired().begin())
    time.sleep(4)
    if witness == "folder":
        site.wipe(*(emptied := list(site.nodes)))
    else:
        site.wipe(*(emptied := site.role("store", "estimator")))
        for marker in site.folder.glob("*.has_run"):
            marker.unlink()
    site.start(*emptied)
    saved_span(site)
    promise(soon(lambda: site.says("lost_with_disks_until", *site.role("store")), 30), "no loss is known")
    assert site.query("export", *span).returncode == site.query("history", *span).returncode == 3
    wait_for(lambda: site.query("export", *saved_span(site)).returncode == 0, "new frames to read as whole")


def test_doctor_tells_of_segments_that_vanished_from_all_their_stores(lab):
    site = running(lab, rate=RATE)
    window, _ = sealed_window(site)
    for files in blocks(site, window, 1).values():
        for file in files:
            file.unlink()
    promise(soon(lambda: not re.search(r"ok +archive", site.run("doctor", check=False).stdout), 10),
            "it calls the archive sound")


def test_a_site_that_was_restored_in_part_cannot_spoil_its_backup(lab):
    site = running(lab, rate=RATE)
    _, (_, end) = sealed_window(site)
    time.sleep(15)  # The backup vouches only for what no estimate can be added to.
    wait_for(lambda: site.run("backup", site.logs / "backup", check=False).returncode == 0, "a backup")
    site.kill(*site.nodes)
    shutil.rmtree(site.folder)
    meridian("restore", site.logs / "backup", site.folder, "--from", iso(end + 5))
    site.start(*site.nodes)
    wait_for(lambda: site.says("caught_up", *site.role("store")), "the stores")
    manifest = (site.logs / "backup/manifest").read_bytes()
    promise("new folder" in site.run("backup", site.logs / "backup", check=False).stderr, "it isn't refused")
    assert (site.logs / "backup/manifest").read_bytes() == manifest
