# A quick restart of the watching gateway lost an alarm

**Found by** a model testing alarms under faults.

**How it showed.** A sag lasted 10 s, and its limit's delay was 9 s. The first gateway was killed at 8 s and started at 10.5 s. No alarm came, and the search was complete. If the gateway stayed dead, the alarm came.

**Cause.** A standby that steps in goes over its last 9 s of estimates, and takes the running delays from the notes of duty. Each note replaced the one before. The newest was the restarted gateway's, which had found the bus inside. So the standby counted the delay from its own first estimate.

**Fix.** The detectors take up a note only when they reach the time at which its run began.

**Tests.** `test_an_alarm_that_falls_due_in_one_gateways_quick_restart_is_told`, which was an expected failure, and `Limits.AStandbyTellsWhatFellDueBeforeTheOtherGatewayWasBack`. The former could never have passed, as its three rounds outlasted the 90 s that a test may take. It now has two rounds on each of two sites, with the same steps and check.

**Cost.** Each estimate takes one more comparison, which wasn't measured.
