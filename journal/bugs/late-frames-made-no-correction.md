# Late frames made no correction after a short cut, or in a crowd

**Found by** a model testing the core, and the project's own list of known issues.

**How it showed.** Four stations were 3.5 s late, and one estimator was cut from the concentrators for 3 s. The 14 timestamps that it had written just before never got those stations.
And when all of a concentrator's 119 stations were half a second late, timestamps stayed without them, as their frames were past the allowance for late ones.

**Cause.** An author asked again only for the frames of concentrators that had been silent when the slot closed.

**Fix.** It also asks one whose link broke later while the slot lacked stations, and one whose frames of the slot it shed.

**Tests.** `Estimators.LateFramesThatCameWhileTheAuthorWasCutOffMakeCorrections`, which failed without the fix. `test_late_frames_of_a_whole_concentrator_all_make_corrections` was the expected failure; it is unchanged,
and runs with `MERIDIAN_TIMED=1`.

**Cost.** In a crowd of late frames an estimator may read each of its own timestamps once more, which is up to a fifth of the site's frame rate on top of the allowance. That wasn't measured at full size.
