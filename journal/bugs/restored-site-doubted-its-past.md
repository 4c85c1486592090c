# A restored site doubted data that it had whole

**Found by** a model testing the operator's tools, and one testing other testers' leads.

**How it showed.** Old trends exited with 3 for ever if retention had deleted their frames before the first backup, or after `--prune`. A run between `roster add-cell` and `model recut` did that to all history. So did a backup just after the upgrade from 0.3, which exited with 0.

**Cause.** A restored site doubts every window that the backup doesn't call settled. Deleted windows never were, an idle cell had accounted for nothing, and the stores hadn't yet made receipts for the older archive.

**Fix.** Cells that the model lacks don't count. A run exits with 3 while the older archive is unsettled.

**Tests.** `test_a_restored_site_doubts_nothing_for_an_idle_cell` and `test_release_0_3_reads_rightly_or_is_told_why_not`.

**Left open.** Deleted windows are still doubted. The first try vouched for those that the stores had settled, and changed nothing, as a store owes a receipt again once it has deleted it. The second vouched for all that three stores of each shard had recorded as deleted. Four of five stores restored from such a backup, which also had an idle cell, then didn't catch up within a minute on a crowded machine. The cause wasn't found, so that was taken out.
