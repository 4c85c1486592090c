# A start during an attack left `unchecked` buses wrong

**Found by** the developers, with `checks_bench --cold`. It is fixed in part.

**How it showed.** At a bend's fringe, buses were 0.054 pu off with sigmas of 0.008.

**Cause.** There a bus's sigma covers its distance from what the signed values and the case's flows would give, plus that expectation's error. Only one sigma of that error was allowed. But liars survive the tests just where the expectation errs their way.

**Fix.** Two sigmas are allowed. Three were hardly better, on the 30 seeds that chose this.

These are the first 0.2 s on 20 other grids of 3,000 buses, before and after:

| Attack | Wrong `unchecked` buses in an estimate | Unusable, of 120 |
|---|---|---|
| `smooth-bend` | 0.4, 0.0 | 9, 14 |
| `storm` | 0.2, 0.0 | 17, 15 |
| `gaps-and-bent` | 0.9, 0.3 | 39, 39 |

On the first 30 seeds, the storm's wrong buses fell from 0.9 to 0.4, and the three attacks' unusable estimates from 114 to 92.

**Test.** `test_a_start_during_a_bend_leaves_no_trusted_bus_wrong_on_eight_grids`. Its run has 1.1 wrong buses an estimate without the fix.

**Cost.** A solver learns no usual flow from a bus with a wide sigma, so later verdicts can differ. In 40 s of the storm on four grids of 11,000 buses, no estimate was unusable before or after, and no mean count of statuses moved by more than one.

**What is left.** The storm on case300 has 0.2 wrong buses an estimate either way.
