# A site that was restored in part spoilt its full backup

**Found by** a model testing the operator's tools.

**How it showed.** After `restore --from`, the next run into the same folder exited with 0. A later whole restore then doubted all the older archive.

**Cause.** A backup takes on the stores' doubts, and refused only if those covered all that it had.

**Fix.** It also refuses if the stores doubt everything up to some time that it vouches for.

**Test.** `test_a_site_that_was_restored_in_part_cannot_spoil_its_backup`.
