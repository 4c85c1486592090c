"""`replay` confirms right estimates, whichever way their frames took to the stores."""

import time
from collections import Counter

from harness import wait_for
from lab import let_pass, promise, rows_of


def test_replay_confirms_estimates_whose_frames_were_saved_through_another_concentrator(lab):
    site = lab.simulated("--seed", 5, "--buses", 120, "--cells", 2, "--concentrators", 10, "--paths", 1)
    scenario = site.logs / "liars.toml"
    scenario.write_text('event = [{what = "replay", stations = [9, 14], age_s = 2},'
                        ' {what = "swing", degrees = 2, hz = 0.4}]')
    site.begin("--scenario", scenario)
    start, _ = let_pass(1)
    stores = site.role("store")[:3]
    for _ in range(3):  # Which copy the stores read first is a matter of chance.
        for store in stores:
            site.pause(store)
        time.sleep(4.5)  # The stations take their unanswered frames to their next concentrators.
        for store in stores:
            site.resume(store)
        _, end = let_pass(1)
    outcomes = Counter(row["outcome"] for row in rows_of(site.query("replay", start, end)))
    promise(outcomes["differs"] == 0, outcomes)
    assert outcomes["confirmed"] >= 10, outcomes


def test_replay_of_whole_frames_confirms_estimates_made_from_trimmed_ones(lab):
    site = lab.simulated("--three-phase").begin()
    span = let_pass(2)
    wait_for(lambda: site.query("replay", *span).returncode == 0, "the estimates to be confirmed", 30)
    outcomes = {row["outcome"] for row in rows_of(site.query("replay", *span))}
    promise(outcomes == {"confirmed"}, f"replay says {outcomes}")
