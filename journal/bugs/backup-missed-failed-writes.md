# A backup could miss a failed write

**Found by** a model reading the code.

**How it showed.** It was not seen in a run.

**Cause.** `syncfs` went through a descriptor that was opened after the writes, which isn't told of a failure that another program has seen. Keys, `init` and restores did the same. `replace_file` renamed an unsynced file, and the backup's lock was on a folder, which NFS locks only locally.

**Fix.** `FileSystemSync` is opened before the writes. Pieces that no manifest names are written again, as they may be sound only in the cache. `replace_file` syncs, and the backup locks a file too.

**Tests.** The lock is in `test_a_backup_keeps_its_good_keys_and_restores_beside_stray_files`. No test makes a write fail late, cuts the power here or uses NFS.

**Cost.** One sync for each file of a bundle that changes.
