# Damage to a last copy was written off beside two new disks

**Found by** models fixing the stores and listing the known bugs, as what two earlier fixes had left.

**How it showed.** In the simulator, two disks were replaced and the third copy was damaged. Reads lacked saved frames and were called whole, in three cases: nothing of the segment could be read and its catalogue was gone;
its index was lost and a stand-in held a part; a block was damaged and backfill had given the new disks a larger one.

**Cause.** A write-off took five answers for proof unless something showed a loss. A larger block, anything of the shard, or knowing nothing at all passed for "no loss". That is sound only while at most two copies are gone.

**Fix.** A store notes how much damage it had found when each other store was last catching up on an empty or old disk. Damage that stood beside two such stores, or one and a damaged one, is a third fault.
It is a loss unless some store has the very block, or the very summary of the shard. A segment of unknown contents is then a loss too.

**Considered.** Calling every segment of unknown contents a loss if some shard has nothing in its window. One fault would then mark a quiet window for good.

**Tests.** `Losses.OfALastCopyWithNothingReadableAreKnown`, `Losses.OfALastCopyWithNoIndexAreNotHiddenByAStandInsPart` and `Losses.AreNotHiddenByBackfillThatOnlyNewDisksHave` fail without the fix.
`Losses.AreNotMadeOfASegmentWithNothingReadableBesideOneNewDisk` guards against a false loss, and passes without it too.

**What is left.** The note is in memory. It is gone if the damaged store restarts after the new disks have caught up and before its verdict, for which they wait 3 s: `test_a_restart_before_a_verdict_hides_no_damage`. Stores know of each other's disks only once the upgrade is finished.

**Cost.** After three faults a window can be marked though nothing is lost, as when the damaged block was a stand-in's part.
