# A trend waited for a hung store again at each step

**Found by** a model testing [the trend's wait](trend-of-deleted-time-gave-up-early.md).

**How it showed.** With a hung store, a trend took 43 s, where it once took 23.

**Cause.** Each step had its own 10 s for stores that couldn't vouch for a summary. A trend has two steps for its stations, and two for each cell. `completeness` has two.

**Fix.** All the steps of a query share one wait.

**Cost.** A query's later steps no longer wait for stores that have kept its first one waiting for 10 s.

**Test.** `VouchingWait.ATrendOfStationsAndBusesWaitsLongForAHungStoreAtMostTwice` counts the long waits, so it also fails if the wait goes by tries. It took 42 s and failed before, and takes 12 s now. Its stores are mocks. The tester's own case wasn't run again.
