# What release 0.4's fixes cost the main job

Release 0.3's fixes had broken the storm unnoticed, so the two releases were run alternately on one quiet 32-core machine before any speed work: 2178655a and 044bdc13, three pairs, 15 s each, at 11,000 buses.
Each ran its own default workload, so 0.3 had the still grid and 0.4 the ordinary one. The figures therefore mix the cost of the fixes with that of the harder work, and the two were not separated.

| | 0.3 | 0.4 |
|---|---|---|
| Calm: median age at the last subscriber, ms | 40.1, 32.0, 32.1 | 39.1, 40.6, 39.6 |
| Calm: p99.9 | 54, 43, 45 | 89, 56, 52 |
| Calm: the estimators' cores | 9.1, 6.9, 6.9 | 8.5, 8.7, 8.5 |
| Calm: `anchored`; `checked` buses, in the second run | 2,519; 6,008 | 2,511; 5,836 |
| Storm: skipped of 900 | 30, 0, 0 | 67, 90, 89 |
| Storm: median age at the first subscriber, ms | 111, 45, 58 | 128, 140, 122 |
| Storm: wrong `unchecked` values | 5, 0, 0 | 264, 668, 435 |

The host withheld 25 s of processor time during 0.3's first run, and about 1 s in the others. [tap-changers.md](tap-changers.md) has the causes of the wrong values.

The first of 0.4's storm runs failed, as one of 61,579 values differed by 0.026 pu when the judge worked it out again. That hasn't recurred.

## With the remaining fixes

Three more pairs of the storm were run in the same way, with 54ceec3b for 0.4.

| | 0.3 | 0.4 |
|---|---|---|
| Usable state age, median, ms | 57, 72, 142 | infinite, 136, 174 |
| p99.9 | infinite | infinite |
| Skipped of 900 | 4, 31, 14 | 305, 31, 66 |
| Unusable | 59, 99, 119 | 181, 92, 104 |
| Wrong `unchecked` values | 4, 0, 46 | 481, 457, 592 |

## Release 0.3 against 0.2

**Release 0.3 doesn't keep up with the storm on this one machine, where 0.2 did.** Each release kept 28 to 29 of the 32 cores busy. No run broke a promise that the benchmark checks. The cause wasn't traced, beyond the [longer solves](../CHANGELOG.md#what-the-fixes-cost).

| | `make bench`, 60 s, at `bf9ec937` | The same code, two runs of `--seconds 20 --seed 1` | Release 0.2 (`10f388f`), two such runs |
|---|---|---|---|
| Usable state age, median | 205 | 243, 128 | 45, 46 |
| p99 | infinite | infinite, infinite | 66, 80 |
| Skipped | 481 of 3,600 | 366, 163 of 1,200 | 0, 0 |
| Unusable | 616 | 185, 129 | 0, 2 |
| Acknowledgement, p99 | 2,226 | 1,867, 2,382 | 209, 219 |
| Cores of all nodes | 20.1 | 19.3, 20.7 | 19.7, 20.2 |

The releases ran one after the other, and not alternately. Release 0.3 wasn't benchmarked in calm, or on separate machines.
