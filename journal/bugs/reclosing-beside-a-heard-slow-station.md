# Reclosing onto a short circuit leaves a bus wrong whose station sends once a second

**Found by** a model testing events.

**How it showed.** A line was closed three times onto a short circuit, for 0.2 s in each second. Its far bus had only a PMU of one frame a second. In the second and third shots that bus was trusted and over 0.05 pu off, in 14 of the 54 estimates of all shots. A build from before the changes for slow stations had 12.

**Cause.** It hasn't been traced. In a file, it takes a slow frame in each shot, and begins 2 s after the first of those. That is how long a step must last to be taken for a load. [The fix for a silent slow station](dead-time-counted-beside-a-slow-station.md) doesn't mend it.

**Still open.** No fix was tried.

**Test.** `test_reclosing_onto_a_short_circuit_leaves_no_bus_wrong_whose_station_sends_once_a_second` is expected to fail.
