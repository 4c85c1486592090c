# Who solves a timestamp, and when it closes

Unless they say otherwise, real runs here are `age_bench` for 12 s (720 timestamps) on a 32-core guest that other jobs kept 24 to 31 cores busy. Cores and medians repeat fairly well; tails mostly show that other work. Ages are those of delivery to the first subscriber.

## A backup that solves too, or one that waits

The plan was a hot backup: two replicas verify and solve each timestamp, and the second proposes if the first is late. The first profile at 11,000 buses showed the price: 2.3 of the estimators' 6.1 cores went to Ed25519 alone, against a budget of 4 for everything.

| 2,500 buses, two runs each | Estimators' cores | Median, ms | p99 | Worst |
|---|---|---|---|---|
| Backup keeps the bytes until the proposer is overdue | 1.40, 1.31 | 27.4, 25.3 | 37.0, 31.8 | 41.8, 35.5 |
| [Hot backup](../experiments/hot-backup) | 2.10, 1.63 | 25.8, 23.7 | 31.0, 28.3 | 32.4, 30.7 |
| [Fixed proposer](../experiments/fixed-proposer), waiting backup | 1.45, 1.14 | 26.1, 24.2 | 30.9, 28.9 | 32.6, 32.7 |

The hot backup does trim the tail on a crowded machine, by about 5 ms at p99, for about 40% more cores. We chose the waiting one: at full size the whole system was short of cores, not of milliseconds, and in simulated time a frozen proposer then costs one timestamp about 10 ms. On replicas with cores to spare the hot backup would be the better choice.

## Rotating proposers, or a fixed one

A fixed proposer is no slower at this size, and perhaps a little faster, with its caches warm and no gaps in its history. But its one process took 0.73 and 0.93 cores against 0.26 and 0.28, and 185 MB against 95, and both grow with the grid. It must also finish each solve within a frame interval, where rotation allows five, and the solve at 82,000 buses takes several. So we rotate.

At 11,000 buses on [separate machines](../docs/scale.md), for 20 s each, the tail shows it too:

| | Age: median | p99 | Worst | Busiest replica's 8 cores | Its memory |
|---|---|---|---|---|---|
| Rotating | 39.1 | 46.7 | 53.4, and 4 unusable | 19% | 599 MB |
| Fixed | 38.7 | 73.5 | 119.8 | 34% | 929 MB |

## Closing early, or a fixed wait

| 1,000 buses; median age in ms | Closing early | [Fixed wait](../experiments/fixed-wait) |
|---|---|---|
| W = 20 ms, links up to 20 ms, 5% of stations silent and 10% late by 100 ms | 24.8 | 25.8 |
| W = 80 ms, field delays | 84.2, 84.2 | 85.6, 86.0 |
| W = 80 ms, links up to 20 ms, 5% silent and 10% late | 26.2, 26.7 | 88.1, 89.1 |

Closing early gains only the hop when W fits the links, and nearly all of W when it is generous. Three of the four runs in the last row, of both kinds, met stalls of the whole machine and skipped 59 to 171 timestamps.

We repeated it at 11,000 buses on [separate machines](../docs/scale.md), with W = 40 ms, lab links and `silent-and-late`: 160 stations silent and 300 late by 50 ms. Over 14 s each, closing early gave a median of 45.4 ms against 59.5, and both a p99 of 67. No timestamp was skipped or unusable. So it gains the median and not the tail.

We first took the concentrators' word that a timestamp was complete. With field delays that gave 6 unusable estimates against none for the fixed wait. A concentrator stops awaiting a station that has been late, so after one hiccup many are in time again but not awaited; the simulation reproduces it. Now a timestamp closes early only if no more stations are absent than in the last second. The next pair of runs had none against one.

Closing at t + W + hop come what may was wrong too. A proposer or concentrator that is descheduled for a few milliseconds then yields a prompt estimate with 2 to 25% of its channels missing, which counts as infinitely old. So a timestamp stays open while concentrators have yet to finish it. Trusting any one concentrator on that would let a liar delay every timestamp, so it takes two, unless the station has no other path.

## Frames are decoded, not kept

Corrections need a timestamp's frames for ten seconds. Keeping the bytes would let a concentrator fill memory with 8 KB frames. The proposer keeps only decoded values and a keyed fingerprint of each frame, so a slot's size depends on the model alone, and closing copies nothing unless more frames follow. The backup's unread bytes are capped; past the cap it decodes them too.

The first look-up of a frame's decoder went through a hash table and three vectors, and was a fifth of the node thread's time in cache misses. It is now one flat table for each concentrator and model.
