"""Open bugs that take a restore of what retention had deleted."""

from asking import running
from backups import insist, rescue_estimates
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
