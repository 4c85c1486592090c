# A store with an old `retention_s` deleted its copies

**Found by** a model testing the operator's tools, at 10f388f.

**How it showed.** Retention was turned off, and one machine was later restored from a backup with the old setting. It deleted its copies, so that over 300 blocks stayed at two while every store said
`three_copies`, and `export` called the span deleted.

**Cause.** Nodes never compared their settings. A store passed over the windows that it didn't keep, and still vouched for the shard.

**Fix.** A request for leave to delete names the store's retention time. A store that keeps frames longer doesn't grant it, and a leave needs most of the site's stores. Without leave the horizon
stands still, so the store keeps and repairs everything. Estimators don't judge the setting, as the manual lets an operator restart only the stores.

A veto by any one store was dropped: one old machine with `retention_s = 0` would then stop deletion everywhere until the disks were full.

**Test.** `Holds.AShorterRetentionTimeActsOnlyOnceMostStoresHaveIt` in `tests/world/holds_test.cpp`.

**Cost.** A shorter retention time acts only once most stores have restarted. Nothing is deleted while half or more of the stores are down.
