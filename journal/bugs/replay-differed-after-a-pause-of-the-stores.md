# Replay called right estimates different after three stores paused

**Found by** a model testing the core, on a site of one path with two stations that replayed old frames.

**How it showed.** After a pause of 4.5 s, 63 of 340 estimates were said to differ in a few buses, though their voltages agreed.

**Cause.** Stations resend unanswered frames to their next concentrators, so the archive can name another path than the estimator had. Stations that share a concentrator don't check each other, and near liars an `unchecked` bus has a wider sigma. [The earlier fix](replay-differed-after-a-failover.md) allowed only for better paths than the archived ones.

**Fix.** A bus that differs is also compared with a solve in which all those frames came by the same concentrator.

**Test.** `test_replay_confirms_estimates_whose_frames_were_saved_through_another_concentrator`. Which copy is saved is a matter of chance, so it pauses three times.

**Cost.** An estimate that differs takes two more solves. Replay doesn't notice a needlessly wide sigma that a shared concentrator would explain.
