"""Open bugs in the cluster's time, and in statements that nothing is missing."""

import time

from asking import running
from lab import estimates, promise, soon


def test_estimators_restart_while_two_others_disks_stall(lab):
    site = running(lab)
    estimators = site.role("estimator")
    lab.hang_disks(*map(site.running.get, estimators[3:]))
    time.sleep(5)
    site.restart(*estimators[:3])
    start = time.time()
    promise(soon(lambda: estimates(site.feed.records(), start), 11), "there are no estimates after 11 s")
