"""Open bugs that miss an alarm, raise a false one, or keep one from its readers."""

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
