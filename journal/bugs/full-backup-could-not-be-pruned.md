# A backup on a full disk couldn't be pruned

**Found by** a model testing the operator's tools.

**How it showed.** Every `backup --prune` failed for lack of room, though retention had deleted nearly all that the backup held.

**Cause.** A run fetches first, and frees nothing until it has finished.

**Fix.** When a pruning run meets a full disk, it removes what unfinished runs have left, prunes in small steps that it commits, and starts again. Until that run finishes, the backup doesn't vouch for the pruned windows. Always pruning first was rejected, since Ctrl-C would then come too late to undo a mistaken `--prune`.

**Test.** `test_a_backup_on_a_full_disk_can_be_pruned`.

**Left open.** A step needs room for an index and a manifest, and for what stays of one window. A disk that other files have filled to the last block doesn't have that.
