"""Open bugs that make an answer claim less, or more, than the site can know."""

from dataclasses import replace

from asking import promise_estimates_lack, running
from circuit import chain, tripped
from harness import wait_for
from lab import following, promise, soon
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


def test_no_angle_is_given_across_an_unmetered_split_whose_parts_slip(lab):
    grid = chain(6)
    grid = replace(grid, meters=grid.meters | {3: [2], 4: [5]})
    site = running(lab, grid, apart=[4, 5, 6])
    site.become(tripped(grid, (3, 4)))
    for station in 4, 5, 6:
        site.meters[station].hz = 60.51
    following(site.feed, 4)  # Two whole turns.
    promise_estimates_lack(
        site, lambda one: one["angles"][0]["status"] != "unobservable" and one["angles"], angles="1,6")
