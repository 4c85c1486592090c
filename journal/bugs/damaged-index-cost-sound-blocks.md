# A damaged index cost a segment's sound blocks, and that could go untold

**Found by** a model fixing the stores, from a lead.

**How it showed.** In the simulator, two disks were replaced, and two bytes of the third store's index spoiled. The frame of which that was the last copy was gone, and every store said `three_copies`.

**Cause.** Blocks were salvaged only if the index still had every block's checksum. The damage was then judged by the shards that the catalogue listed for the window. That file isn't synced, and without it nothing counted as lost, so the segment was removed.

**Fix.** The index is made anew from the blocks. They are sound if it has the footer's checksum, or if they give the catalogue's fingerprints. Blocks that nothing proves aren't served, but show which shards had something, so the loss is recorded. A segment is searched before it is written off.

**A wrong guess.** The catalogue seemed to be missing when it proved nothing. In fact repair had already fetched some of the blocks again, which the first form refused.

**Tests.** `Losses.AreNotMadeOfSoundBlocksWhoseIndexIsDamaged` and `Losses.OfBlocksThatNothingProvesAreKnown` fail without the fix. `Losses.OfADamagedBlockAreNotHiddenByADamagedIndex` guards against serving a bad block, and passes without it too.

**What is left.** It is all or nothing: one bad block beside a bad index costs the segment. A fingerprint doesn't cover a frame's delay and concentrator. A last copy with no readable block and no catalogue was still written off untold, which is [fixed since](third-fault-written-off.md).
