# Replay called honest corrections different after a failover

**Found by** a model testing the core. It came with [the comparison of statuses](replay-passed-any-status.md).

**How it showed.** On a site of one path, with two machines cut off for 3 s in turn, 19 second versions were said to differ, though their voltages agreed.

**Cause.** After a failover, a correction can have such a station's frame from two concentrators, and so call more buses `checked`. Records list lone copies only for stations of two paths, and replay took each other frame to have come by one.

**Fix.** A bus that differs is also compared with a solve in which those frames came by two.

**Test.** `ReplayOfOnePath.ConfirmsAnEstimateThatHadItsFramesByTwo`.

**Cost.** An estimate that differs takes two more solves. Replay doesn't notice a false `checked` that a second path of such a station would have earned, since the record can't show it.
