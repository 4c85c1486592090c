# A backup exited with 0 after the stores had lost saved frames

**Found by** a model testing the operator's tools.

**How it showed.** Three stores lost their disks. `export` named the missing frames, and `backup` said that it had everything.

**Cause.** It copied the receipts, but compared only with the stores' listings.

**Fix.** Each window that is copied is compared with its receipt, apart from kinds that retention has deleted.

**Tests.** `test_a_backup_says_so_when_the_stores_have_lost_saved_frames`.

**Cost.** Every run exits with 3 until retention has passed the loss.
