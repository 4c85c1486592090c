"""An estimate's claims depend on which concentrators delivered its frames."""

import collections
import csv
from datetime import datetime, timedelta, timezone

import pytest

from harness import end, wait_for


@pytest.mark.parametrize("paths", [1, 2])
def test_replay_confirms_a_storm_of_lone_copies(make_cluster, paths):
    cluster = make_cluster("--buses", 300, "--rate", 10, "--seed", 1, "--paths", paths)
    scenario = cluster.logs / "liars.toml"
    scenario.write_text('event = [{what = "scramble", stations = "5%"},'
                        ' {what = "bend", stations = "10%", near = "any"}]')
    cluster.up()
    simulator = cluster.simulate("--scenario", scenario)
    cluster.wait_ready()
    if paths == 2:
        cluster.kill(*[n["name"] for n in cluster.status()["nodes"] if n["role"] == "concentrator"][1:])
    start = datetime.now(timezone.utc) + timedelta(seconds=3)
    span = "--from", start.isoformat(), "--to", (start + timedelta(seconds=3)).isoformat()
    wait_for(lambda: datetime.now(timezone.utc) > start + timedelta(seconds=6), "the frames to be saved")
    end(simulator)
    rows = csv.DictReader(cluster.run("replay", *span, check=False).stdout.splitlines())
    outcomes = collections.Counter(row["outcome"] for row in rows)
    assert outcomes["confirmed"] >= 10 and outcomes["differs"] == 0, outcomes
