# A restored site deleted the archive that had just been rescued

**Found by** a model testing the operator's tools.

**How it showed.** A backup ran after a mistaken `retention`. The restored site deleted its archive within seconds.

**Cause.** The retention time comes back with the site's changes.

**Fix.** If the site deletes anything, the restore signs a hold named `restored`, which reaches the stores in their bundles. Ending retention instead would have let new data fill the disks.

**Tests.** `test_the_only_copy_outlasts_stopped_prunes_mending_and_the_restored_retention`.

**Cost.** The restored archive takes its room until the administrator releases the hold.
