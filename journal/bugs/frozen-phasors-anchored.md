# Frozen phasors anchored their buses

**Found by** a model testing the estimate.

**How it showed.** After a restart, a frozen PMU's bus was `anchored` up to 2 pu off. So it was in corrections during a second freeze, and when one CT of a sum froze.

**Cause.** A signed reading counted as new until a solver had shown it frozen. A solver with no history could show nothing, and only sums were watched.

**Fix.** A replica keeps its signed readings for all its solvers, now with each sum's addends. A channel is in the signed solve only if every one of its phasors has just changed. The others are named `not seen to move`, from which `replay` leaves out the same ones.

**Test.** `tests/estimation/unmoved_test.cpp`.

**Cost.** An estimator's first estimate after a start, or after a gap of over ten frames, anchors nothing. Nor does an integer while it repeats.

**What failed.** At first a frozen addend went from excluded back to flagged after half a second, because the changing sum passed for a thaw.

**Still open.** Estimators take turns, so a frozen value is new once to each. At 60.3 Hz, two estimates just after a freeze were outside their bound, 0.03 and 0.06 pu off.
