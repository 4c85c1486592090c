# A reading that was not seen to move left its bus trusted

**Found by** a model testing the fixes of the estimate.

**How it showed.** A signed PMU hung for 6 s and returned frozen. For two estimates it was flagged `not seen to move`, and its bus was `unchecked`, 1.9 pu off with a sigma of 0.002.

**Cause.** That flag was only a finding. The statuses went by the selection, which lacked it.

**Fix.** A bus that rests on such a reading is `contested`.

**What failed.** Doing so always made each estimator's first estimate unusable, since all signed stations have the flag then. So it contests nothing while most of them, and at least two, have it.

It also made 310 and 639 of 3,600 estimates unusable in two full-size storms, probably because [a swing got sound stations that flag](swing-taken-for-a-freeze.md). So it contests nothing either if another station agrees with the flagged one about a bus.

**Test.** `Unmoved.AChangeAcrossAGapShowsNothing`.

**Cost.** A sound station that returns from a gap, and that no neighbour bears out, has its buses contested for two or three estimates.

**What was left.** [Stations that return frozen together](stations-returned-frozen-together.md).
