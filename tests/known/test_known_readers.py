"""Open bugs in who reads a device, and for how long."""

from test_fixed_devices import promise_both_paths_after_hang_ups


def test_a_device_that_has_hung_up_at_a_rivals_pace_keeps_both_paths(lab):
    promise_both_paths_after_hang_ups(lab, 10, 0.2)
