# Stores that were short of processor time never caught up after a total power cut

**Found by** the developers, at 11,000 buses. A model fixing the stores found one cause, in the simulator.

**How it showed.** With every job of a store taking up to 2 s, under live frames and backfill, none of five had caught up after 600 s. With up to 1 s they took 46 s.

**Cause.** After a start of all five, a pass needs an answer to its roll call from each within 3 s. That answer waits behind the others' reads. A pass that lacked one counted for nothing, and the next had the same 3 s.

**Fix.** While late answers alone hold a catch-up up, the wait about doubles each time, up to 63 s. It is 3 s again once the store has caught up, or another links. The same run then took 208 s, and 344 s with jobs of up to 3 s.

**Test.** `CatchUp.EndsThoughEveryStoreIsSlowToAnswer`, with jobs of up to 3 s, which fails without the fix. It was first written with 6 s, which fails with the fix too, for a cause that wasn't traced. That form is the known issue's test.

**What is left.** Whether this is what struck at 11,000 buses isn't known; that wasn't run again. On real programs at 3,000 buses, before the fix, five stores on one core caught up in 7 s, and in 23 s beside twelve busy processes (one run each).
Each store still merges all the others' versions of a block, so the time grows as spare processor time shrinks. A request that takes over 60 s still ends a pass.

**Cost.** A store that can't catch up, beside one that is linked and silent, repairs less often.
