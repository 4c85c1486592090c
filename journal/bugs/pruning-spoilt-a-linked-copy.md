# Pruning on a full disk spoilt a hard-linked copy of the backup

**Found by** a model testing the fix for pruning without a reserve, by reading it. No release has this bug.

**How it showed.** After `cp -al` of a backup, `backup --prune` on a full disk erased blocks of the copy too.

**Cause.** It made holes in segments to get room, and a hole shows under every name of a file. A linked reserve frees no room, so it did that even with a reserve.

**Fix.** It makes holes only in files that have one name.

**Test.** `test_pruning_on_a_full_disk_spoils_no_hard_linked_copy`.

**Cost.** Pruning then fails for lack of room.
