# Clocks that were slewed were followed without limit

**Found by** a model testing the core, as two bugs.

**How it showed.** Three estimators' clocks were slewed 14 s ahead at chrony's greatest rate. Every first version was dark, and the repair took the feed back 13.7 s. With two estimators down, one such clock darkened a quarter of the estimates.

**Cause.** An estimator held its machine's clock against the time that it had believed 250 ms before, so the allowance was renewed four times a second. On a real machine its steady clock is slewed too. And of the last three, two could outvote only a slow third.

**Fix.**

- The time that it counts from creeps by at most 500 ppm, the most that the kernel corrects a crystal by.
- Its steady clock is the kernel's raw one, with the average of the corrections that were that small. The raw one alone would drift by the crystal's whole error while a stepped clock is set aside.
- Of the last three, one goes back to the next clock if that is near, or no further than the stations are late. To go back a little darkens nothing.

**Tests.** `FalseClocks.ThatAreSlewedAreFollowedNoFurtherThanAStep` and `ClusterClock.TheOtherTwoHoldBackOneOfTheLastThreeThatDriftsAhead` fail without it. `UnslewedClock.KeepsTheCrystalsCorrectionThroughASlew` tests the new clock by itself.
**No test slews a real kernel's steady clock**, as that takes setting the machine's. The tester's script now has 4 dark estimates in 3,900, at the slew's start, and none out of order.

**A wrong guess.** The first test of the drift ran the whole cluster to an error of 62 ms, and passed without the fix: a thin timestamp waits 140 ms more.

**Cost.** If the stations' clocks are slewed back with the machines', as on a trial site, the time follows in steps.

**Past any fix** is a drift of under 500 ppm that most estimators share. Right clocks on crystals that far off, with links that grow slower, give the same readings.
