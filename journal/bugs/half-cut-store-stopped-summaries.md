# A store that reached only one other stopped all summaries

**Found by** a model testing the stores.

**How it showed.** With store 1 cut off from stores 3 to 5, no summary was made and nothing was deleted, though four stores reached each other.

**Cause.** Each store leaves the making to the first keeper that says it can. Store 1 said so, but could never read a shard. Store 2 left it to store 1, and the rest to store 2.

**Fix.** A store says that it can make a family's summaries only while it reaches three stores of each of that family's shards, counting itself.

The half-cut store itself has no lease, and so keeps its own copies until the cut ends. The tester's script counts those, and still fails. In its run the other four had deleted theirs.

**Test.** `Summaries.AreMadeThoughTheirFirstKeeperReachesOnlyOneOtherStore`.
