# A backup just after the upgrade from 0.3 exited with 3

**Found by** the rerun of a tester's case, which takes a backup as soon as `upgrade` has ended.

**How it showed.** On an archive of 45 s, the run said that the stores had yet to vouch for some of it.

**Cause.** The last window from before the upgrade gets its receipt only some seconds later, however short the archive is.

**Fix.** Until 30 s after the upgrade, a run waits for those receipts before it begins. A long archive still gives exit code 3 until the stores have been through it.

**Cost.** A run in those 30 s can take that much longer.

**Test.** `test_a_backup_just_after_the_upgrade_vouches_for_a_short_archive`.
