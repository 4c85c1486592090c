# A trend of deleted time gave up early

**Found by** CI: just after a restore, one trend was whole and the next had no values and exited with 3.

**Cause.** A reader gave each store 1.5 s to vouch for a summary, and otherwise read the blocks. Deleted time has none. So stores that were slow or still starting emptied the trend, although a read of blocks would have waited for them.

**Fix.** Where a summary is the last record and too few stores vouch for it, the reader asks again with its long patience, up to 25 times at intervals of 0.2 s. It stops as soon as fewer than three answer even so.

**What was seen.** In 10 of 12 restores, the first trends lacked their values for up to 2 s, always before the stores had caught up. The order that CI saw, whole and then empty, didn't repeat. Slow stores would explain it, but that is not proven. So the restore's test keeps its tolerant form.

**Cost.** A trend of deleted time that the stores can't vouch for ends about 10 s later. With three hung stores, it waits for them once more.

**Test.** `test_a_trend_of_deleted_time_waits_for_stores_that_are_slow`.

**What the fix broke.** It counted tries, and each waited for a hung store, so a model testing it waited 108 s for an answer. The wait now goes by time. [A later fix](trend-waited-again-at-each-step.md) has its test.
