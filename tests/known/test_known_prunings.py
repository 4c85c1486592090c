"""Open bugs that take a restore of what retention had deleted."""

from asking import running
from backups import insist, rescue_estimates, rescue_frames, restore
from harness import wait_for
from lab import let_pass, promise, soon
from shelves import RATE


def test_restored_estimates_are_deleted_again_once_their_hold_is_released(lab):
    site = running(lab, rate=RATE)
    _, span, _ = rescue_estimates(site, lab.folder / "backup")
    newer = wait_for(lambda: site.history(*(second := let_pass(1))) and second, "new estimates")
    insist(site, "hold", "restored", "--release", "--all")
    wait_for(lambda: not site.history(*newer), "the new estimates to go")
    promise(soon(lambda: not site.history(*span), 5), "the restored estimates stay")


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
