# Just after paused estimators woke, `history` lacked old estimates and exited with 0

A tester cut the estimators from the stores, paused them for 8 s, and read as they woke.

The saver dated its account by the present, but aged its estimates by the stopwatch, which leaves out standstills. It now ages them by the host's steady time. The same mistake hid votes from before the pause, whether they were decided on waking or still open, so those count from the last review. The cost is that a standstill of 0.5 to 0.75 s or more can write a few gaps, which are void once their versions are saved.

`History.SaysWhatWaitsFromTheMomentThatReplicasWake` shows it.
