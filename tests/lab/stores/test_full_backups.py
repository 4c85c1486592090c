"""Freeing room in a backup needs no free room."""

import shutil
import subprocess
import time

import pytest
from asking import running
from backups import fill, insist, rescue_estimates, rescue_frames, restore, small_disk
from harness import meridian, wait_for
from lab import iso, promise, rows_of, soon
from shelves import RATE, sealed_window


def prune_on_a_full_disk(lab, has_reserve=True, has_linked_copy=False):
    disk = small_disk(lab, "16m")
    site = running(lab, rate=RATE)
    _, span = sealed_window(site)
    wait_for(lambda: site.run("backup", disk / "backup", check=False).returncode == 0, "a backup")
    site.run("retention", 5)
    wait_for(lambda: not rows_of(site.query("export", *span)), "the frames to go")
    if not has_reserve:  # As release 0.4 left it.
        (disk / "backup/reserve").unlink()
    if has_linked_copy:
        subprocess.run(["cp", "-al", disk / "backup", disk / "copy"], check=True)
    fill(disk)
    return disk, site.run("backup", disk / "backup", "--prune", check=False)


def test_pruning_on_a_full_disk_spoils_no_hard_linked_copy(lab):
    disk, _ = prune_on_a_full_disk(lab, has_linked_copy=True)
    assert "All of it is sound" in meridian("backup", "verify", disk / "copy").stdout


@pytest.mark.parametrize("has_reserve", [True, False])
def test_a_backup_can_be_pruned_on_a_disk_that_other_files_have_filled(lab, has_reserve):
    disk, done = prune_on_a_full_disk(lab, has_reserve)
    promise(done.returncode != 1 or "No space left" not in done.stderr, done.stderr)
    assert "All of it is sound" in meridian("backup", "verify", disk / "backup").stdout


def test_pruning_on_a_full_disk_spares_what_a_restored_site_keeps(lab):
    disk = small_disk(lab, "48m")
    site = running(lab, rate=RATE)
    _, span = rescue_frames(site, disk / "backup")
    assert (lacking := site.lacking(1, *span)) < RATE
    (disk / "backup/reserve").unlink()  # Or it would have room to fetch them again.
    fill(disk)
    site.run("backup", disk / "backup", "--prune", check=False)
    (disk / "other").unlink()
    restore(site, disk / "backup")
    promise(soon(lambda: site.lacking(1, *span) <= lacking, 2),
            f"it has lost {site.lacking(1, *span)} frames")


def test_erasing_in_place_spares_restored_estimates_that_are_held(lab):
    disk = small_disk(lab, "48m")
    site = running(lab, rate=RATE)
    window, span, later = rescue_estimates(site, disk / "backup")
    insist(site, "hold", "kept", "--from", iso(span[0]), "--to", iso(span[1]))
    insist(site, "hold", "restored", "--release", "--all")
    insist(site, "retention", 5)
    wait_for(lambda: not rows_of(site.query("export", *later)), "the frames beside the hold to go")
    held = {file: file.read_bytes() for file in disk.glob(f"backup/archive/*/*{window}-*.segment")}
    assert held
    (disk / "backup/reserve").unlink()
    fill(disk)
    assert "erased in place" in site.run("backup", disk / "backup", "--prune", check=False).stderr
    spoilt = [file for file, content in held.items() if not file.exists() or file.read_bytes() != content]
    promise(not spoilt, spoilt)
    assert "All of it is sound" in meridian("backup", "verify", disk / "backup").stdout


def test_a_run_overwrites_nothing_in_a_hard_linked_copy(lab):
    site = running(lab, rate=RATE)
    backup, copy = lab.folder / "backup", lab.folder / "copy"
    sealed_window(site)
    site.run("backup", backup)

    def adds_to_shared_tables():
        (backup / "manifest.draft").write_text("Left by a run that was cut short")
        shutil.rmtree(copy, ignore_errors=True)
        subprocess.run(["cp", "-al", backup, copy], check=True)
        tables = list(copy.glob("summaries/*/*.tables"))
        for file in tables:  # As later runs into the copy do.
            file.write_bytes(file.read_bytes() + b"The copy's own tables")
        before = {file: file.read_bytes() for file in copy.rglob("*") if file.is_file()}
        time.sleep(2)
        site.run("backup", backup)
        spoilt = [file for file, content in before.items() if not file.read_bytes().startswith(content)]
        promise(not spoilt, spoilt)
        return any(file.read_bytes() != before[file] for file in tables)

    wait_for(adds_to_shared_tables, "more summaries")
    assert "All of it is sound" in meridian("backup", "verify", backup).stdout


def test_pruning_spares_restored_frames_that_the_stores_have_lost_since(lab):
    site = running(lab, rate=RATE)
    backup, stores = lab.folder / "backup", site.role("store")
    window, span = rescue_frames(site, backup)
    assert (lacking := site.lacking(1, *span)) < RATE
    site.kill(*stores)
    for store in stores:
        for file in site.data_folder(store).glob(f"*{window}-*.segment"):
            file.unlink()
    site.start(*stores)
    wait_for(lambda: site.run("backup", backup, "--prune", check=False).returncode != 1, "a backup")
    restore(site, backup)
    promise(soon(lambda: site.lacking(1, *span) <= lacking, 2),
            f"it has lost {site.lacking(1, *span)} frames")
