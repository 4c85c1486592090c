# What ending the losses and wrong answers by their causes cost

## The problem

Each fix was measured by itself, on small grids or by counting instructions. Nobody had timed them together at 11,000 buses, where release 0.5 already kept 22 to 24 of 32 cores busy in the storm.

## The measurement

`make bench` ran for 60 s on a quiet machine with 32 cores, with 0cfec84e and 25829d03 in turn. Seed 10 was the warm-up.

| Seed | Median usable age, ms | p99.9 | Skipped; unusable | Estimators' cores | Their Mbit/s in | Wrong values |
|---|---|---|---|---|---|---|
| 10, 0.5 | 138 | infinite | 14; 30 | 11.1 | 1,576 | 1 |
| 10, now | 136 | infinite | 4; 41 | 12.5 | 2,050 | 0 |
| 11, 0.5 | 49 | 69 | 0; 0 | 8.5 | 865 | 10 |
| 11, now | 78 | infinite | 3; 8 | 12.3 | 1,608 | 0 |
| 12, 0.5 | 53 | 173 | 0; 0 | 9.7 | 924 | 0 |
| 12, now | 133 | infinite | 0; 9 | 14.2 | 2,176 | 0, and one flow |
| 13, 0.5 | 47 | 76 | 0; 0 | 8.2 | 856 | 0 |
| 13, now | 142 | infinite | 20; 32 | 12.8 | 2,001 | 0 |

The estimators take in about twice the bytes, where predecessors alone add 8%. So most of that is timestamps being taken over: this is [the storm's slow state](storms-slow-state.md), which 0.5 also fell into with seed 10. The fixes have used up the little slack that kept it away.

## Where the cost is

| Change | By itself |
|---|---|
| Recent moves, and taps that nothing calls fixed | 6.5% more instructions in the storm's check |
| [The trials of disputes](ending-a-dispute.md) | About 2,400 instructions a bus, or 16% of 0.5's budget |
| Predecessors of signed frames | 8% more bytes in the storm and 19% in calm, and a hash for each copy |

## The wrong guess

A tenth more in the check was allowed, as the check is only a sixth of a timestamp's cost. But the system was near a threshold, so a small cost gave a large delay. The next steps are to solve only a dispute's neighbourhood, and to stop takeovers from feeding on themselves.

## The repair

The takeovers are dealt with in [their own entry](storms-slow-state.md#the-loop-that-was-still-there). The rest was the trials of disputes. Even [in their neighbourhoods](ending-a-dispute.md), they took the grading from 6 ms to between 15 and 19 as soon as a bend began, on most seeds. `checks_bench` showed almost none of that. It has one solver and a new grid for each seed, where five replicas share about 65 disputed channels on the benchmark's grid. We saw most of it there only with five solvers, one memory and that grid.

| Cause | Change | By itself |
|---|---|---|
| The trials ran on one thread, and the case was solved again after each solve of the whole grid | The team shares them, and the case has a solver of its own | On one thread, 5.6 ms became 3.0 where the whole grid was needed, with the same estimates. Live, the gain was lost in the host's noise. |
| A group of ten stations had over 500 nodes from the start, and went to the whole grid | It takes as much of its neighbourhood as fits. Its test is some 50 times sharper than it need be. | No such solve in three seeds, against 121, with the same estimates. Live, seed 20 had a median of 47 ms on a quiet host. |
| One channel that only a long loop tests cost every estimate a solve or two of the whole grid, or 5 to 7 ms | It stays in dispute until all disputes are due, which is one timestamp in eight | Not measured apart. Such a channel is believed again a little later. |
| Corrections and late decisions made the timestamps seem slow, so old disputes were nearly always due | The pace is that of the newest timestamps | No gain alone, but the last change needs it |

Predecessors and "complete once read" were suspects, and are innocent. On a quiet host with seed 21, release 0.5 and this code took 2.17 and 2.12 cores on the estimators' own threads, 1.05 and 1.09 for signatures, and 4.21 and 4.25 at the concentrators. Both had their frames in at a median of 22 ms. The estimators do take in a quarter more bytes. In a profile at 2,500 buses, the predecessors' copies and checksums were about 1% of the nodes' own threads, so they were left.

The first measurement was then repeated with 569695d8, on a machine that was slower for both. A star marks a run whose host kept the processors waiting for 199 s. The others waited for 1 to 14 s.

| Seed | Median usable age, ms | p99.9 | Skipped; unusable | Estimators' cores | Their Mbit/s in | Wrong values |
|---|---|---|---|---|---|---|
| 11, 0.5 | 57 | 87 | 0; 0 | 9.2 | 863 | 2 |
| 11, now | 62 | 151 | 0; 1 | 9.8 | 1,100 | 0 |
| 12, 0.5 | 125 | infinite | 0; 16 | 11.8 | 1,461 | 4 |
| 12, now | 67 | 171 | 0; 1 | 11.2 | 1,102 | 0 |
| 13, 0.5* | 185 | infinite | 752; 19 | 7.8 | 956 | 0 |
| 13, now | 62 | 91 | 0; 0 | 9.6 | 1,049 | 0 |

So the slow state is gone, but a storm that release 0.5 keeps up with is still about 5 ms slower, and has a longer tail. One run of 10 s in calm, before the trials were changed, had a median of 36.5 ms and a p99.9 of 48, with no skip.

Three more storms of 45 s were to trace that tail, but their host took 4 to 9 of the 32 cores. They skipped 43 to 88% of their timestamps, as release 0.5 did on such a host, and two were void for late stations. So the tail is unexplained, and a machine that slow still doesn't keep up.

## On seeds that nobody had tuned to

At 569695d8, seeds 11 to 13 gave medians of 62 to 67 ms, a p99.9 of 91 to 171 ms and no skip. Seeds 41 to 43 at f68bdd5c were worse, as [the manual](../docs/performance.md#in-the-storm) shows. The run with 338 skips took in only 1,007 Mbit/s, so that wasn't the loop of takeovers. Its host took the most processor time away, but we didn't show that to be the cause. The tail of 200 ms came on a quiet host too, and is untraced.
