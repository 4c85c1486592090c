# A gateway that had been away guessed, and 68 Hz was told as 53

**Found by** a model testing switching and devices.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Two short dips raised an alarm with a longer delay, after a restart or a pause. | A delay ran on through any gap. Since the fix that carries delays through a takeover, a new breach also took the start from a note of any age. | A bus that is seen inside inherits nothing. A delay with a gap waits up to 10 s for the note of a gateway that saw the gap, and takes its start from that. | `test_a_gateway_that_was_away_does_not_join_two_short_dips_into_an_alarm` |
| A trip was dated 1.9 s late. | The woken gateway told it first, and the standby's version was dropped. | A gateway that found it sooner corrects the logged time. The id stays. | `test_a_trip_keeps_its_time_though_the_first_gateway_stood_still_then` |
| An island at 68 Hz was told at 53 Hz. | Past 7.5 Hz from nominal, an angle turns by over half a turn in a tick. | A tick's first two estimates count the whole turns. | `test_an_island_far_from_nominal_has_its_own_frequency` |

**What was dropped.** Starting the delay afresh after each gap is simpler, but recurring outages would then hide a lasting breach for good. So if nobody saw the gap, the delay still runs on.

**Cost.** After an outage of the estimates, an alarm whose delay was running comes up to 10 s later. With this and the day's other fixes, the detectors took 0.030 of a core in the storm on 2,000 buses, against 0.025, in one run side by side on a busy machine.
