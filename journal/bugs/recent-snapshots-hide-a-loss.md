# Three stores on recent snapshots hid a loss

**Found by** a model that went through the admitted limits (B76). **This is narrowed, and not fixed.**

**How it showed.** Disks were put back to snapshots from just before a power cut. Backfill that had been acknowledged in between was gone, and its span read as complete.

**Cause.** A disk is known to be old only if it lacks a mark, and marks came every 2 s.

**Change.** A store now writes a mark within half a second when backfill reaches another window. `Receipts.HideNoLossOfBackfillThatFollowedSnapshotsWithinASecond` shows it.

**What stays.** Snapshots can still hide the last 2 s of live frames, further backfill of the same window, and the last half second of any. If the estimators lose power too, add a second.

These two were weighed, and not built:

- To hold each answer to backfill until its mark is told. A store can't tell backfill from live frames that overload has made late, and slower answers to those would call in stand-ins.
- To take an announced write that the log lacks for proof of an old disk. Writes are announced before their sync, so a plain power cut would then record a loss.

**Cost.** Up to 2.5 marks a second during backfill, in place of 0.5.

**Two situations with the same data.** In one, the stores are snapshotted, a frame is acknowledged, all machines lose power, and the snapshots are put back. In the other, the station is silent and the power fails at the same moment. `Receipts.RecentSnapshotsThatLoseAFrameLeaveTheVeryDisksOfAPlainPowerCut` shows that every disk then has the same bytes. Its concentrators and estimators are only their writers and their records of marks. So to report that loss, the stores must doubt the end of every power cut, or acknowledgements must wait for the estimators' disks too.

That doesn't cover concentrators that run on, which know what they acknowledged. Their word wasn't made to count, because a compromised one could then turn any power cut into a lasting doubt. So the bug stays open.
