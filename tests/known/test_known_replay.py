"""Open bugs of `meridian replay`."""

from harness import wait_for
from lab import let_pass, promise, rows_of


def test_replay_confirms_estimates_that_waited_through_a_change_of_model_error(lab):
    site = lab.simulated().begin()
    stores, estimators = site.role("store"), site.role("estimator")
    site.kill(*stores)
    span = let_pass(1)
    for name in estimators:
        site.running[name].terminate()
        site.running[name].wait()
    site.set("model_error", 0.1)
    site.start(*estimators, *stores)
    wait_for(lambda: site.query("replay", *span, "--model-error", 0.02).returncode == 0, "their saving", 30)
    outcomes = {row["outcome"] for row in rows_of(site.query("replay", *span))}
    promise(outcomes == {"confirmed"}, f"replay says {outcomes}")
