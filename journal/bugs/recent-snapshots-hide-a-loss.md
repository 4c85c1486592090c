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
