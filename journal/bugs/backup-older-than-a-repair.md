# A backup vouched for frames that its disk was given later

**Found by** a model testing the operator's tools.

**How it showed.** A store was backed up. Repair then gave it the third copies of old frames. Later three disks were lost and that one restored. A span from before the backup exported with exit 0, and lacked 1,500 of 8,700 frames.

**Cause.** A former disk was taken to have all that it ever held of the windows before its last count. Repair, a change of roster and backfill all add to old windows. The last was a documented limit.

**Fix.** A store that adds to such a window tells the others, with its disk's id and its count. All stores keep these gains for every disk, and estimators those of the latest. A restored disk vouches only up to the oldest window gained since its count.
What it copies while it is known to be a backup is told afterwards, or its own catch-up would widen the loss.

**Considered.** Keeping gains in the sightings alone. A replacement disk copies everything, and its sighting would overwrite the former disk's before that came back.

**What failed.** A model testing this fix found that gains went by disk alone, so a backup from before a replacement still vouched for the later disk. A disk that replaces another, outside a loss, now voids the store's earlier backups;
`Losses.OfWhatRepairBroughtToALaterDiskOfARestoredStoreAreKnown` fails without that. One backup from before two separate losses of three disks was still trusted for the second, which is [fixed since](backup-outlived-two-losses.md).

It also found the fix's price, which is [fixed since](outage-spoilt-backups.md). A store that is off for over 15 s has the others copy its whole history, so their earlier backups shorten nothing, though it came back and they gave those copies up. A restart of all five did the same, probably as they then copy stand-ins' parts.
A gain matters only if a store outside the loss has lost or given up the same shard's blocks since. That takes gains and drops for each shard, in one order across stores, and wasn't built. The doubt is the safe error.

**Tests.** `Losses.OfWhatRepairBroughtAfterABackupAreKnown` and `Losses.OfBackfillAfterBackupsAreKnown`; both fail without the fix.

**What is left.** A gain is told within 0.1 s, and an estimator writes it down within 30 s. One whose witnesses all go sooner isn't known.

**Cost.** The loss covers all shards, and all the time from that window on, even if another restored disk had those frames. Each disk keeps 16 gains, and the nearest are joined, which can move a loss's start back further. The stores' message of every 2 s grows by up to 400 bytes for each disk.
