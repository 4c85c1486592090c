# A cut-off majority's thin estimates were never corrected

**Found by** the history checker, and models testing the core.

**How it showed.** Three estimators that were cut off with one concentrator of three published estimates that lacked most stations. None was corrected after the cut healed, though late frames should make corrections for 10 s.

**Cause.** A concentrator kept 300 ms of frames for the estimators, and forgot what a replica wanted when its link fell.

**Fix.** It keeps 10 s. A replica notes which concentrators were silent when a slot closed short, and the author asks each for that slot once it is heard again. It asks for one slot a tick while its late lane is idle,
so these frames need no share of the allowance for late ones. Pushing the backlog at a new link was dropped: the concentrator doesn't know who wrote which slot, and most of it would have been shed.

**Test.** `Estimators.WhatThreeMadeWithFewConcentratorsIsCorrectedWhenTheCutHeals`.

**Cost.** About 7 MB more in a concentrator of 80 stations at 60 frames/s, by calculation. One new message.

**Still open.** The thin first versions stay. The three get exactly the same messages when the other machines are destroyed, and must then publish. A timestamp that is over 10 s old at the healing isn't corrected, as its
voting has ended.
