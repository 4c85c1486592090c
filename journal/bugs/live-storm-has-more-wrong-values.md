# One live storm seemed to have more wrong `unchecked` values than release 0.4

**Found by** the developers, with `make bench` beside release 0.4.

**How it showed.** With seed 11, two runs of 60 s had 155 and 107 wrong `unchecked` values. Release 0.4 had 2 and 0. Seeds 12 and 13 had at most three with either program. No value was outside its bound.

**Cause.** The simulated world depends on the time at which a scenario starts, as well as on its seed. Live runs with one seed therefore aren't the same trial, and the two programs never had the same readings.

Sixteen starts, 317 s apart, were run offline with seed 11, at 240 estimates each. Ten had no wrong value, five had two or four, and one had 212. This is that start, with a warm estimator:

    checks_bench --seed 11 --start 2027-01-09T14:05:17Z --from 0 --seconds 60 --every 15 storm

It has 163 wrong values, or 0.7 an estimate. So has `--revision 4`, and release 0.4's own source, built with that start, also has 0.7. So the same readings show no regression. The two live runs' starts weren't kept, so their values weren't examined. A third live run had two wrong values.

The five wrong buses are 0.02 pu off, and hang on two scrambled stations. Every other station that sees those buses is silent. At another start, one of the two was excluded at each timestamp as `contradicts neighbours`. At this one it passed in 60 of 68, and I didn't trace why. That is the kind of [unchecked-buses-that-stay-wrong.md](unchecked-buses-that-stay-wrong.md), and **it is not fixed.** `test_a_storm_leaves_no_trusted_bus_wrong` shows it.

**Wrong guesses.** I suspected the wider sigmas at a bend's fringe, and two other fixes. As `checks_bench` had no wrong value with that seed, I concluded that it took five running estimators. But it always began at the same time. It now takes `--start`.

**What the fixes cost together.** On a quiet host, calm's median age rose from 31 to 37-39 ms, and the storm's from 43-50 to 51-52. One check alone takes 5% longer, mostly to grade buses beside unseen trips. A profile of the running storm showed no one large cost. Calm wasn't profiled.
