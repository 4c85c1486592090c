# Any three stores could tell a replica that no breaker was open

**Found by** a model that read the code for counts of stores. It was shown only in the seeded simulation.

**Cause.** A starting replica took the first three answers about its cell's last estimates for enough. Of more than five stores, those three may hold none of them.

**Fix.** It waits for three members of every shard, by the rule that readers use.

**Test.** `Recollection.WaitsForThreeStoresOfEveryShard`, which fails without the fix.

**Cost.** A replica that starts while three stores of any one shard are down doubts silent stations' branches until one is back.
