# A run forgot a page that it couldn't see

**Found by** a model testing the backup's first fixes.

**How it showed.** A page's folder was away during one run, and retention had taken its span from the site. The run exited with 0, `verify` called the backup sound, and a later run deleted the files that had come back.

**Cause.** A run took whatever segments it saw for the whole page, and committed a new index of those.

**Fix.** An unreadable index is replaced only if the stores have all of its page, or the run both mends and prunes. Otherwise the manifest goes on naming it, the run adds only segments, and it exits with 3.

**Test.** `test_the_only_copy_outlasts_stopped_prunes_mending_and_the_restored_retention`.

**Cost.** Each run lists every window of such a page again.
