"""Open bugs that mislead a subscriber."""

import time

from asking import running
from circuit import LINE, Circuit, polar
from lab import USUAL_TIMES, promise
from meridian import Estimate, Site, Subscription


def test_a_slow_subscriber_gets_no_old_estimate_as_if_it_were_on_time(lab):
    site = running(lab, **USUAL_TIMES)
    with Subscription(Site.load(site.folder)) as feed:
        for _ in range(10):
            record = next(feed)
            age_s = time.time() - record.time.timestamp()
            promise(type(record) is not Estimate or getattr(record, "late", False) or age_s < 1,
                    f"it is {age_s:.1f} s old")
            time.sleep(0.5)


def test_python_can_work_out_the_flow_on_a_very_short_branch(lab):
    grid = Circuit({(1, 2): LINE, (2, 3): 1e-5j}, {3: 100 + 10j}, {1: 1.03})
    site = running(lab, grid, hz=60.2)
    truth = 100 * abs(grid.voltage[2] * grid.current(2, 3))
    with Subscription(Site.load(site.folder)) as feed:
        for _, record in zip(range(300), (one for one in feed if isinstance(one, Estimate))):
            near, far = (polar(record.vm[row], record.va[row]) for row in (1, 2))
            mva = 100 * abs(near * (near - far) / 1e-5j)
            promise(not abs(mva - truth) > 1, f"{truth:.1f} MVA come out as {mva:.1f}")
