# After all stores restart, stand-ins' parts are compared again

**Found by** the developers. It is still open, and costs only time: reads are complete meanwhile if all five answer.

**Considered.** Keeping the conclusion that three stores which had caught up drew of a part. That is unsound: a frame in that part can be saved later on two more stores, which then go back to old disks, and all the fingerprints are as they were.
Comparing every part while the stores run is sound. It decodes most windows a second time on three stores, all day, to shorten a rare start. It wasn't built: its notes would also fill `compared` sooner, and crowd out those that keep one store's restart short.
A stand-in could instead fetch the whole block, and give that up as any surplus copy. That would end the difference for good, but rewrites a segment for every disturbed window. It wasn't built either.

**Test.** `CatchUp.DISABLED_DoesNotCompareStandInsFramesAgainWhenAllRestart`.
