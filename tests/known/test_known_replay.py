"""Open bugs of `meridian replay`."""

from harness import wait_for
from lab import let_pass, promise, rows_of


def test_replay_confirms_estimates_after_the_model_error_has_changed(lab):
    site = lab.simulated().begin()
    span = let_pass(1)
    wait_for(lambda: site.query("replay", *span).returncode == 0, "the estimates to be confirmed", 10)
    site.set("model_error", 0.1)
    outcomes = {row["outcome"] for row in rows_of(site.query("replay", *span))}
    promise(outcomes == {"confirmed"}, f"replay says {outcomes}")
