# A backup copied the stores' reserves

**Found by** a model running the backup's tests together with the archive's fixes for the first time.

**How it showed.** A slow run fetched side files for a minute, and reached no window.

**Cause.** A store now keeps a file of filler, so that it can delete on a full disk. A backup copies every file that it doesn't know.

**Fix.** The reserve is a record of that disk, and no side file.

**Test.** `test_the_only_copy_outlasts_stopped_prunes_mending_and_the_restored_retention`, which failed without it.
