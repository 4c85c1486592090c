# Frames of a clock that was behind by more than the retention time weren't archived

**Found by** a model that tried to break the fix for far-off stamps.

**How it showed.** With `retention_s` = 20, a device that was an hour behind had nothing in the archive.

**Cause.** Only frames over 29 days behind were filed by when they were made. Stores also refuse what retention has passed.

**Fix.** A marked frame that the stores refuse as too old is filed by when it was made, and offered again. That goes for an agent's frames too.

**What wouldn't do.** Comparing the stamp with `retention_s` at the concentrator. Stores go by their own count of time, and may have another setting. With the cluster's clock a day ahead, good frames that they would take would have been moved into the future.

**Tests.** `ThoseThatAreBehindByMoreThanTheRetentionTimeAreFiledByWhenTheyWereMade` in `tests/concentrator/plain_frames_test.cpp`, and `test_frames_that_are_behind_by_more_than_the_retention_time_are_archived`. Both were seen to fail without the fix.

**Cost.** Such a frame goes to the stores twice, and is saved 0.5 s later.
