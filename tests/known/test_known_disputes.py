"""What still ends a dispute about a signed sensor too soon."""

from estimates.test_disputes import OPPONENT, dispute, promise_never_believed
from harness import wait_for
from lab import estimates, following


def test_a_dispute_outlasts_a_fault_of_one_of_its_opponents_channels(lab):
    site, since = dispute(lab, hz=60.01)
    site.meters[OPPONENT].forge = lambda station, read: read | {"I3": 9 * read["I3"]}
    wait_for(lambda: len(estimates(following(site.feed, 5))) > 2 * site.rate, "estimates")
    promise_never_believed(site, since)
