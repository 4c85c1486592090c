# A damaged `origin` file ended a recorded loss

**Found by** a model testing the operator's tools.

**How it showed.** Three disks were replaced at once, which all stores recorded. One restarted with a bad bit in `origin`. `export` then exited with 0 without 1,365 of 8,700 frames, for good.

**Cause.** A disk with segments and no record of the loss was taken for the former disk, come back.

**Fix.** Only a disk whose file has a count can be that.

**Test.** `Losses.OfThreeDisksOutlastTheRecordOnOneThatReplacedThem`, which fails without the fix.

**Cost.** A backup from before the upgrade to 0.3 no longer shortens a loss. Its frames are still read and copied. Nothing says what its disk [gained since](backup-older-than-a-repair.md), so that was never sound.
