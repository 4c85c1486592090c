# Frozen phasors anchored their buses

**Found by** a model testing the estimate.

**How it showed.** After a restart, a frozen PMU's bus was `anchored` up to 2 pu off. So it was in corrections during a second freeze, and when one CT of a sum froze.

**Cause.** A signed reading counted as new until a solver had shown it frozen. A solver with no history could show nothing, and only sums were watched.

**Fix.** A replica keeps its signed readings for all its solvers, now with each sum's addends. A channel is in the signed solve only if every one of its phasors has just changed. The others are named `not seen to move`, from which `replay` leaves out the same ones.

**Test.** `tests/estimation/unmoved_test.cpp`.

**Cost.** An estimator's first estimate after a start anchors nothing. Nor does the first after a gap of over 11 frames that no other estimator covered.

**What failed.** At first a frozen addend went from excluded back to flagged after half a second, because the changing sum passed for a thaw.

The first version took the anchor from every repeat, and was reverted: test sets and integers on a quiet grid never anchored, and six tests failed. A station's own frequency now says whether a repeat can be right. Three of those tests had a device that reported 59.98 Hz with a phasor that never changed, which is just what a frozen one sends. It got noise.

Estimators take turns, so a frozen value is new once to each. At 60.3 Hz, that left two estimates 0.03 and 0.06 pu off. So a voltage must also have turned as far as its frequency says.

**Still open.** A value that froze within the last four frames is believed if it lags by under three sigmas, even if the grid stepped just then. So is one current that froze alone within those frames. If all signed stations freeze at exactly the nominal frequency and all estimators then restart, they are taken for test sets.
