# A backup on a full disk couldn't be pruned

**Found by** a model testing the operator's tools.

**How it showed.** Every `backup --prune` failed for lack of room, though retention had deleted nearly all that the backup held.

**Cause.** A run fetches first, and frees nothing until it has finished.

**Fix.** When a pruning run meets a full disk, it removes what unfinished runs have left, prunes in small steps that it commits, and starts again. Until that run finishes, the backup doesn't vouch for the pruned windows. Always pruning first was rejected, since Ctrl-C would then come too late to undo a mistaken `--prune`.

**Test.** `test_a_backup_on_a_full_disk_can_be_pruned`.

**The last block.** A step needs room for an index and a manifest, and for what stays of one window. A disk that other files have filled to the last block doesn't have that. So each run now leaves a reserve file, as a store does, and pruning gives it up. That costs 4 MiB and two windows, and a backup has none until a run has found twice that room. To remove segments before the commit was rejected, since a run that is cut short would then leave a damaged backup. `test_a_backup_can_be_pruned_on_a_disk_that_other_files_have_filled` shows it.

**No reserve.** A backup of release 0.4 has none, so its pruning still failed, and that was wrongly listed as a limit. Now a step that meets a full disk punches holes where the deleted blocks lie, for about 32 MiB at a time, and the run begins again. That needs no room, and leaves each segment's index and kept blocks whole. The cost is that a run that is cut short just then leaves those blocks looking damaged until the next `--prune`. Giving up the spare pieces was rejected, as they may be smaller than a window, and guard what must stay. The same test shows it, without the reserve. A file system without holes still needs the reserve.
