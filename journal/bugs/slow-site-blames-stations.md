# A site that was 60 ms slow blamed every station's clock

Found by a model testing the core. While three machines' clocks were 60 ms behind, nearly all frames were archived as `stamp far from now`, for good.

The cluster follows its estimators' clocks through small errors, and goes on calling that time proven. A frame may be only 20 ms early, and the concentrator's own defences began at 500 ms.

`KeptTime` now counts on from the last time that stations bore out, by the unslewed clock, and follows the cluster's time only as fast as crystals drift. If most stations contradict the cluster's time and fit the kept one, a frame that is in time by the kept one is good. That also ends false `late` remarks while the site is ahead. If the stations fit both times, or have themselves gone ahead together, an early frame that our own error could explain is `time unconfirmed`. The kept time never blames a frame, as it may be the one that is wrong.

The reviewed design had only the interval of error. That would have left all those good frames unusable under another name. My first version used the steady clock, which a real slew carries along, though libfaketime's doesn't. It also kept a time only when the estimators called theirs proven, which the simulated ones never do.

The cost: when most of a concentrator's stations jump ahead together, their frames are `time unconfirmed`, where they were `stamp far from now`. Both are unusable. A site that starts slow has no better time to count from, so its frames are unconfirmed too. A drift of under 200 ppm is followed. The older flags of `OwnClock` still decide what waits, and weren't replaced.

`NoFrameGetsARemarkWhileTheClustersClockIsSlightlyOff` and `test_no_station_is_blamed_while_the_sites_clocks_are_a_little_behind` fail without the fix.
