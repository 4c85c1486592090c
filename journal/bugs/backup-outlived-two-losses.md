# A backup was trusted though another disk had taken its place

**Found by** a model testing the fix for [backups older than a repair](backup-older-than-a-repair.md). The second case was found while fixing the first.

**How it showed.** In the simulator, a store was backed up, and got a new disk in a loss of three. Repair gave that disk old frames. In a second loss the backup was restored, and reads lacked those frames and were called whole.
The same happened with a backup of a replacement disk, after the store had gone back to its former one.

**Cause.** Gains go by disk, so a replacement voids the store's earlier backups. It didn't in a loss, since the former disk may yet come back and end that loss. And a former disk that came back didn't count as a replacement.

**Fix.** Both now note when they caught up. Earlier backups speak only for losses until then. So does a disk that learns only later, from an estimator, that it is a replacement.

**Tests.** `Losses.AreNotHiddenByABackupFromBeforeAnEarlierLoss` and `Losses.AreNotHiddenByABackupOfADiskThatGaveWayToItsFormerOne`; both fail without the fix.

**What is left.** The two losses are ordered by their windows, so by the cluster's clock. A second one in the very window of the catch-up counts as the first: `test_a_second_loss_in_one_window_is_told`.

**Cost.** None measured.
