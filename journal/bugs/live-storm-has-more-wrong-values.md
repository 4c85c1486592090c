# One live storm has more wrong `unchecked` values than release 0.4 (open)

**Found by** the developers, with `make bench` beside release 0.4.

**How it showed.** With seed 11, two runs of 60 s had 155 and 107 wrong `unchecked` values. Release 0.4 had 2 and 0. Seeds 12 and 13 had at most three with either program. No value was outside its bound.

**Cause.** Unknown. At 8899c5f6, three runs had three wrong values in all.

**What failed.** I suspected the wider sigmas at a bend's fringe. But `checks_bench --seed 11 --from 0 --seconds 60 storm` has no wrong value with or without them, so it takes the five running estimators to show this.

**What the fixes cost together.** On a quiet host, calm's median age rose from 31 to 37-39 ms, and the storm's from 43-50 to 51-52. One check alone takes 5% longer, mostly to grade buses beside unseen trips. A profile of the running storm showed no one large cost. Calm wasn't profiled.
