# A store that was only switched off spoilt the others' backups

**Found by** a model testing the fix for [backups older than a repair](backup-older-than-a-repair.md), which caused it.

**How it showed.** Three stores were backed up, another was off for 40 s, and then the three were restored. Reads of the whole archive said for good that they might be incomplete, with nothing old lost.

**Cause.** The outage has one store in each shard copy its history. Each restored disk then added a loss of its own, from the oldest window that it had gained in any shard.
But a frame is gone only if all three of its holders lack it, and the other two had it in their backups.

**Fix.** Repair's gains go by shard. A former disk adds a *voucher* to the loss, with the oldest gain of each shard. The loss reaches back only as far as three of its stores may lack one shard's frames. That also replaces the chain of losses that remained of one another.
The time since the oldest backup is a loss as before.

**Considered.** Taking a gain back when its copies are given up. That needs an order among messages that can now be joined in any, and doesn't help with stand-ins' parts, which stay.

**Tests.** `Losses.DoNotReachBeforeTheBackupsForAStoreThatWasOnlySwitchedOff` fails without the fix. `Losses.OfWhatRepairBroughtAfterABackupAreKnownInEveryShard` and `Losses.AreNeverHiddenAmongBackupsOutagesAndNewDisks`
guard against a hidden loss, and pass without it too. The second passed on 500 seeds; with one shard's gains used for all, seed 144 failed.

**What is left.** A shard's gains aren't told apart. The doubt still reaches back if each of three stores is empty, or gained something in the same shard, though not the same frames. Backfill counts for all shards.
`test_a_store_that_was_switched_off_spoils_no_lone_backup` shows it.

**Cost.** `origin` has format 6. The stores' message of every 2 s grows by up to 400 bytes for each disk and each of its shards.
