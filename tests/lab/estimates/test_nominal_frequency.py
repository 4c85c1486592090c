"""Frequencies go by the stations' nominal one, whatever the model says."""

from asking import await_watching, events, set_limits
from harness import meridian
from lab import promise, soon


def test_a_model_with_the_wrong_nominal_frequency_raises_no_false_alarm(lab):
    site = lab.wired()
    meridian("import", lab.folder / "model/grid.m", "--hz", 50, "--out", site.folder / "grid.m")
    site.meters[1].hz = 59.7
    await_watching(site.begin())
    set_limits(site, {"name": "Slow", "kind": "frequency", "low": 59, "delay_s": 0})
    false = soon(lambda: events(site, limit="Slow", severity="alarm"), 20)
    promise(not false, f"at 59.7 Hz: {[one['text'] for one in false]}")
    set_limits(site, {"name": "Low", "kind": "frequency", "low": 59.8, "delay_s": 0})
    told = soon(lambda: events(site, limit="Low", severity="alarm"), 20)
    assert told and abs(told[0]["hz"] - 59.7) < 0.05
