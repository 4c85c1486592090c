# Backups of stores that hadn't caught up hid a loss

**Found by** a model testing the fix for [old disks](old-disks-read-as-whole.md).

**How it showed.** All five stores were stopped and four started, so none could catch up, but they took writes. Three were backed up, and later put back. Once the fifth returned, reads lacked the frames since the backups and were called whole.

**Cause.** The count that tells an old disk stood still until a store had caught up.

**Fix.** Until then a store counts *steps*, every 2 s, which the others and the estimators remember in the same way. Its file lists the last step of each run since its last count.
A sighting of a run that the file lacks, or of a later step of it, shows the disk to be old. That word now stays on the disk until the store has caught up, since its witnesses go on to remember newer steps.

**Considered.** Raising the one count all the time. A restored store would overtake what had been heard of it, and look sound after its next restart. Steps with no list of runs have the same fault while the witnesses are away.

**Tests.** `Losses.SinceBackupsOfStoresThatHadNotCaughtUpAreKnown` and `Losses.SinceBackupsAreKnownHoweverLongTheyRunWithoutCatchingUp`; both fail without the fix.
`Losses.AreNotSeenInPowerCutsOfStoresThatHaveNotCaughtUp` guards against a false loss, and passes without it too.

**Cost.** Two syncs every 2 s while a store catches up, as afterwards. The loss begins where the stores had last caught up, which can be long before the backups. After 1,000 restarts without a catch-up, a witness that was away throughout takes the disk for old.
