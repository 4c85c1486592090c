# An alarm that was held back after a gap was lost at a restart

**Found by** the developer who made such alarms wait.

**How it showed.** After a gap in its estimates, a gateway waits up to 10 s to hear whether a standby saw the value inside. If it restarted then, and the value was back, the alarm never came.

**Cause.** Its notes had only the start of each delay, which a successor uses only for a bus that it finds outside.

**Fix.** A note also has each alarm that is due and held, with its gap and last value, and is written as soon as there is a new one. A successor raises it when the wait ends. It drops it if any gateway watched through the gap, as the alarm is then that one's to tell.

**Tests.** `test_an_alarm_that_is_held_back_after_a_gap_outlasts_a_restart`, `Limits.AnAlarmThatAwaitsWordOfAGapOutlastsRestarts` and `Limits.AStandbyThatSawABusInsideDropsTheAlarmThatAwaitedItsWord`.

**Cost.** The notes' format has one more list. No release has stored such notes.
