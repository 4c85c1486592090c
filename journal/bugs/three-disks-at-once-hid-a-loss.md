# Three disks that were emptied in a moment left a hole that `history` called complete

**Found by** a model testing [the fix for disks that are replaced in turn](rolling-disks-hid-a-loss.md).

**How it showed.** With the stores stopped, three estimators published alone. They then restarted on empty disks within 2 s. `history` lacked all 76 of those estimates, and exited with 0. After an outage of 4 s it exited with 3.

**Cause.** A disk counted as lost only if the others knew of a later horizon than it did. A start of most replicas passes over horizons of the last moments, as they may be only another's floor. After so short an outage, that left none.

**Fix.** A disk with no ledger and no word of its past also counts as lost, if the site is shown to have a past.

**Test.** `History.MarksWhatWentWithThreeDisksThatWereEmptiedInAMoment` fails without the fix. No cost was seen.

**Still open.** Five empty disks show no past, so only the stores could tell. Taking every empty disk for lost would do that, but it changes how every new site and cell begins, and wasn't tried.
