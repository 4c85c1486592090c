"""Neither an idle line nor an order is taken for a trip."""

import time

from asking import events, running
from circuit import LINE, Circuit, iso, tripped
from harness import read_rows, wait_for
from lab import following, let_pass, promise, soon


def test_a_closed_line_that_falls_idle_is_not_told_as_a_confirmed_trip(lab):
    site, scenario = lab.simulated("--buses", 120), lab.folder / "scenario.toml"
    scenario.write_text("""event = [
        {what = "line-trip", bus = 26, to_bus = 12, circuit = "1", reported = false, at_s = 24},
        {what = "island", bus = 8, buses = 15, hz = 0.3, at_s = 26}]""")
    site.begin("--scenario", scenario)
    wait_for(lambda: events(site, kind="island"), "the island")
    promise(not (false := soon(lambda: events(site, branch="12-32/1", status="confirmed"), 10)), false)


def test_replay_follows_a_switch_that_fell_in_an_outage(lab):
    grid = Circuit(dict.fromkeys([(1, 2), (2, 3), (1, 3)], LINE), {2: 40 + 9j, 3: 150 + 9j}, {1: 1.03})
    site = running(lab, grid)
    start, down = let_pass(1)[0], site.role("estimator")[:3]
    site.run("switch", 1, 3, "open", "--at", iso(at := time.time() + 15))
    site.kill(*down)
    time.sleep(at - time.time())
    site.become(tripped(grid, (1, 3)))
    after, end = let_pass(2)
    site.start(*down)
    following(site.feed, 1)
    site.query("replay", start, end, "--out", lab.folder / "out")
    assert any(row["time"] > iso(after) for row in read_rows(lab.folder / "out/states.csv"))
    named = [row for row in read_rows(lab.folder / "out/measurements.csv")
             if row["time"] > iso(after) and row["verdict"] == "flagged" and "1-3/1" in row.values()]
    promise(not named, f"the order is taken for an unreported trip: {named[:1]}")
