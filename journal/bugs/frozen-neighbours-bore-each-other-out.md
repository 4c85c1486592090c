# Two frozen neighbours bore each other out

**Found by** a model testing the fixes of the estimate.

**How it showed.** Two signed neighbours hung for 2 s and returned with old values. For three estimates their buses were `checked`, 0.48 pu off.

**Cause.** A reading that is `not seen to move` [contests nothing if another station agrees](unmoved-reading-left-its-bus-trusted.md), and that station could have the same flag.

**Fix.** The agreement must lead to a reading without the flag. It may do so through other flagged stations, since a swing can flag sound neighbours together.

**Test.** `Unmoved.NeighboursThatMayBothBeFrozenNeedAThirdStation` fails without the fix.

**Cost.** No mean count changed in 1,440 timestamps of the storm at 11,000 buses.

**What is left.** From reading, an unsigned neighbour that froze with the signed one still bears it out, until their values are seen to repeat.
