"""Open bugs that make an answer claim less, or more, than the site can know."""

from asking import running
from harness import wait_for
from lab import promise, soon
from shelves import saved_span


def test_stores_that_restart_together_vouch_for_their_frames_with_no_estimator(lab):
    def is_complete():
        return site.query("export", *span).returncode == 0

    site = running(lab, apart=[1])
    site.meters[1].silent = True  # A read that has every frame that was due is never doubted.
    span = saved_span(site, 2)
    wait_for(is_complete, "a complete read")
    site.kill(*site.role("estimator", "store"))
    site.start(*site.role("store"))
    wait_for(lambda: not site.lacking(2, *span), "the stores")
    promise(soon(is_complete, 4), site.query("export", *span).stderr)
