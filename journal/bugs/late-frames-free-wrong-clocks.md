# Any late frames let a stepped clock take over

**Found by** a model testing the fix for wrong clocks.

**How it showed.** Three estimators' clocks were 60 s back, at no cost. Then the stations' frames were 100 ms late for 1.5 s. The cluster's time jumped back 60 s and stayed there, and `watch` went back 1,791 timestamps.

**Cause.** The stations' word had a side and no size. Late frames freed any step back, early ones any step ahead, and far stamps both.

**Fix.** It has a size: the age of the promptest frames, or for far stamps the median that each concentrator now tells. A machine's clock is believed only as far as that goes. A delay can still pass for a step
of its own size, so the time before a step back is kept, and comes back when the stations speak for it.

**Tests.** `FalseClocks.AreNotLeftInChargeByAHiccupOfTheStations` and `FalseClocks.AreNotBelievedBecauseTheStationsAreWrongToo`.

**Cost.** One new message. Until the upgrade is finished, far stamps still free any step.
