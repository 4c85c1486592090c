# A silent sensor counted as a test of a star point

**Found by** the developer of [the earlier fix](star-point-too-sure.md), by reading.

**How it showed.** With a fixed winding's tap moved by 2.4% and the third winding's station silent, a star point was 0.023 pu off, with a sigma of 0.0032.

**Cause.** Whether two fixed windings test each other was decided once, from the model's channels.

**Fix.** It is decided at each timestamp. A winding counts only if a channel that the solve used sees its far bus.

**Test.** `StarPoint.ItsSigmaCoversAWindingsRatioWhileTheOtherWindingsSensorIsSilent` fails without the fix.

**Cost.** More star points have a sigma of 0.005 pu in place of 0.003. No mean count of statuses changed at 11,000 buses, in calm or in the storm.
