"""Short drills on a tiny site. They assert safety and eventual progress; timing needs a quiet machine."""

from __future__ import annotations

import pytest
from harness import BINARY

from tools.history.check import Check
from tools.history.drill import Drill
from tools.history.faults import FAULTS
from tools.history.site import Site


@pytest.mark.parametrize(
    "faults",
    ["kill freeze old-disk no-majority", "kill-all-twice destroy damage", "starved-losses paused-losses"],
)
def test_the_promises_hold(make_cluster, faults):
    cluster = make_cluster("--buses", 150, "--signed-share", 0.3, "--rate", 30)
    site, folder = Site(cluster.folder, BINARY), cluster.logs.parent / "record"
    with Drill(site, folder, hold_s=1, seed=1) as drill:
        drill.run([FAULTS[name] for name in faults.split()])
        verdict, table = Check(site, folder).run(jobs=2)
    print(table, verdict, sep="\n\n")
    assert not verdict.unsafe()
    for promise in ("P1", "P2", "P3", "P4", "P5", "P6"):
        assert any(count for rule, count in verdict.checked.items() if rule.startswith(promise))
