# A swing was taken for a freeze

**Found by** a model testing the fixes of the estimate.

**How it showed.** In the storm on a running site of 300 buses at 10 frames a second, an estimate had 71.5 `anchored` flows and 59.5 such buses on average. Release 0.4 had 87.2 and 71.2. The benchmark in one process showed no loss, since by default its readings needn't move.

**Cause.** [The fix of frozen phasors](frozen-phasors-anchored.md) asks a voltage to turn as far as its FREQ says. The simulator's FREQ leaves the swing out, as a heavily filtered one would, so sound stations were flagged whenever the swing slowed them.

**Fix.** The test allows for the most that a station's FREQ has missed over its last eight readings, where that was beyond the noise. One run then had 84.6 flows and 69.4 buses.

**Test.** `Unmoved.ASwingThatTheFrequencyDoesNotShowCostsNoAnchor`.

**Cost.** For eight readings after such a miss, or a jump of the angle, a value that has just frozen is believed at a larger lag.

**Still open.** An estimator gets two frames in five, and never the one before its own. So it can't see that a value repeats that one. Closing this takes signed frames going to more estimators, which changes the concentrators' feed. That was not tried.
