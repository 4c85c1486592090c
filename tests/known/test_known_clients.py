"""Open bugs that mislead a subscriber."""


from asking import running
from circuit import LINE, Circuit, polar
from lab import promise
from meridian import Estimate, Site, Subscription


def test_python_can_work_out_the_flow_on_a_very_short_branch(lab):
    grid = Circuit({(1, 2): LINE, (2, 3): 1e-5j}, {3: 100 + 10j}, {1: 1.03})
    site = running(lab, grid, hz=60.2)
    truth = 100 * abs(grid.voltage[2] * grid.current(2, 3))
    with Subscription(Site.load(site.folder)) as feed:
        for _, record in zip(range(300), (one for one in feed if isinstance(one, Estimate))):
            near, far = (polar(record.vm[row], record.va[row]) for row in (1, 2))
            mva = 100 * abs(near * (near - far) / 1e-5j)
            promise(not abs(mva - truth) > 1, f"{truth:.1f} MVA come out as {mva:.1f}")
