"""Open bugs that a change of the model brings out."""

import time

from harness import wait_for
from lab import promise, soon
from test_fixed_devices import schedule


def test_a_concentrator_that_boots_with_its_clock_ahead_uses_no_future_model(lab):
    site = lab.wired(apart=[1]).begin()
    schedule(site, {"address": ""})
    time.sleep(1)
    site.kill(*site.role("concentrator", "estimator"))
    site.give_clocks("concentrator-1")(3600)
    before = site.meters[1].connections, site.meters[2].connections
    site.start("concentrator-1")
    wait_for(lambda: site.meters[2].connections > before[1], "the other device to be dialled")
    promise(soon(lambda: site.meters[1].connections > before[0], 3),
            "it doesn't read a device that retires in half an hour")
