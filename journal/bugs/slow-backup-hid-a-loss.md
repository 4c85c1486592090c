# A backup that took a while vouched for files that it lacked

**Found by** a model testing the operator's tools, and by one testing the core.

**How it showed.** Three running stores were copied with `tar`, slowly, while backfill came. They were later restored. An export of the backfilled span lacked 1,500 of 8,700 frames and exited with 0.

**Cause.** Such a copy has the segments that were listed at its start, and the `origin` of its end. Gains were counted from the count in that file. Segments that were rewritten or filed away meanwhile were missing in the same way.

**Fix.** `origin` also lists which old windows got new files, and when. A start takes the folder's newest segment for the time of the listing, and vouches only up to the oldest window that got a file since. That is kept until the store has caught up, so a restart doesn't forget it.

**What failed.** The first form also listed what a restored store copied, so its restart widened the loss. `Losses.SinceABackupAreNeitherHiddenNorWidenedByARestart` showed that.

**Tests.** `Losses.OfBackfillDuringSlowBackupsAreKnownEvenAfterARestart` and `Losses.OfSegmentsThatWereRewrittenDuringASlowBackupAreKnown`; both fail without the fix. Filing into pages has no test.

**What is left.** A copy that reads `origin` first, and then finds that a segment was rewritten or filed away, lacks it untold. The copying tool reports that, and `test_a_backup_whose_segments_vanished_hides_no_loss` shows it. To tell it takes a checksum of each page's names in `origin`, which is a new format.
Counting every rewritten or filed window as a gain was tried, and passes that test. It was dropped, since stores file day-old pages all the time: the loss after any restore, even from snapshots, would reach back a day before the backup.

**Cost.** A snapshot looks like a copy that began in its newest segment's window. So one that is made within two windows of a repair, backfill or drop vouches only up to those windows. Each start lists its folder once more.
