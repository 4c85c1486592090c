# The storm on one machine, step by step

## The problem

Once the known wrong answers were fixed, the storm at 11,000 buses saturated a 32-core machine, and most timestamps were skipped.

## Steps

Each row is three runs of `age_bench --scenario storm --seconds 15`, with 900 timestamps. Rows 1 and 2, 3 and 4, and 5 and 6 ran alternately on one machine. The last four are known to have had no AVX-512 IFMA.
The host of the first pair was so busy that its guest's processors waited 60 to 600 s in a run, so that pair can't be compared with the others. Neither can the first run of row 5.

| | Commit | What it adds | Skipped | Unusable | Median usable age, ms | Nodes' cores |
|---|---|---|---|---|---|---|
| 1 | a826087b | | 724, 513, 847 | 90, 63, 90 | Infinite, and the runs were void | 16.8, 19.2, 15.9, saturated |
| 2 | 09ec3e1c | [Shared inversions](signature-lanes.md), [one sweep for facts](check-pipeline.md), idle priority | 257, 236, 333 | 40, 25, 25 | 215, 198, 223 | 19.2, 18.6, 19.1, saturated |
| 3 | fa87c553 | [The waiting twin](waiting-twin.md), [shedding](overload-at-the-replicas.md), two looks a slot, [cheaper stores](stores-under-load.md) | 18, 2, 0 | 21, 7, 2 | 99, 67, 60 | 16.6, 16.1, 15.4 |
| 4 | fa87c553 | Six solver threads in place of three | 4, 0, 0 | 7, 0, 3 | 72, 56, 54 | 16.9, 16.4, 16.1 |
| 5 | 2e3bea27 | Cheaper checks and decoding | 128, 0, 0 | 45, 1, 1 | 180, 49, 48 | 16.8, 16.2, 16.0 |
| 6 | 2e3bea27 | Every process's heap on huge pages | 0, 2, 0 | 1, 11, 0 | 50, 50, 47 | 16.8, 15.8, 15.5 |

## What we took from it

- **Six threads.** Three had been chosen while every timestamp was solved twice. With a twin that waits, there are cores for six. They cost 0.4 to 0.9 cores at the estimators, and take 6 to 11 ms off the median of a quiet run.
- **No huge pages for the heap.** The difference is within the runs' spread, and they took 3 GB more of such pages.
- **The check is what is left.** Of a median of 48 ms, 21 are the wait for frames, 22 the check, 1 agreement and 4 delivery. A check takes about 33 ms on one thread, and 55 ms of processor time when it is spread over six.
  We expected it to divide much better. Our guess is that its many short phases each move the grid's state between cores' caches.
- **A slow host still tips it over.** In the first run of row 5 the host took about three cores, and 14% of the timestamps were skipped.

## The last unusable estimates, and fresh seeds

Most runs of rows 5 and 6 still had one estimate with too many `contested` buses, so p99.9 was infinite. We suspected the checks at an attack's start, and that was wrong. Replicas were solving before they knew the last words
of stations that had just fallen silent, or before a late honest copy had come. They now wait briefly for both.

All rows above are of seed 1. On seeds 11 to 13, at a9c46097, no timestamp of 10,800 was skipped or unusable. But two of them had medians of 111 and 119 ms, with 12 cores at the estimators, where the third had 45 ms and 8.
We guessed that those storms' checks take more rounds, but in one process they take no longer than the third's. On a machine with AVX-512 IFMA, 14 s of seed 11 had a median of 47 ms.
Their p99.9 were 186, 191 and 113 ms.

At fcd9f950 the same three seeds had medians of 44, 135 and 47 ms, so it is a second steady state, and not the seed. In the slow run 35 timestamps a second were taken over, against none, and 3.4 replicas read each one, against 2.0.
A solve then takes 45 ms in place of 16 to 20, which keeps the proposers late. The replicas were seldom strained at the same time, so the rule that stops twins didn't hold. [Its causes](storms-slow-state.md) have an entry of their own.

The runs of `overload_bench` at 9f74c550 are in [the drills' entry](overload-drills.md).

## Commit 618f4076 against release 0.3

Each cell gives seeds 11, 12 and 13. Times are in milliseconds.

These are runs of `make bench ARGS="--scenario storm --seed N"`, which last 60 s, at commit `618f4076`. During the first two, the host kept the machine's processors waiting for about 80 s in all. Release 0.3's lasted 20 s, on another machine of the same kind. Its simulator holds taps and loads still, which is easier work.

| | `618f4076` | Release 0.3 | Target |
|---|---|---|---|
| **Usable state age, p99.9** | **Infinite, infinite, 93** | Infinite, infinite, 94 | 45 |
| Median | 51, 145, 41 | 141, 131, 50 | 30 |
| Skipped or unusable | 362, 130 and 0 of 3,600 | 267, 237 and 1 of 1,200 | None |
| Acknowledgement, p99 | 245, 232, 83 | Over 1,000 twice, and 203 | 100 |
| Cores of all nodes | 17.2, 21.3, 14.4 | 21.4, 21.1, 20.5 | 11 |
| Of the estimators | 8.7, 10.8, 7.1 | 11.6, 11.4, 10.8 | 5.5 |
| Wrong `unchecked` values in the whole run | 2, 2, 0 | 0, 55, 5 | |

**The targets for age and cores are missed.** Most of the age and of the cores go into checking the estimate. That leaves little slack, so a machine that loses a few cores skips timestamps.

## Commit f4261f3c against release 0.3

The two ran alternately on one 32-core EPYC without IFMA, for 60 s with each of the seeds 11, 12 and 13. Release 0.3's grid stands still, which is easier. The host kept the processors waiting for 31 s in the first run of `f4261f3c`, and for 58, 6 and 13 s in those of 0.3.

| | `f4261f3c` | Release 0.3 |
|---|---|---|
| Usable state age, p99.9, ms | 170, 94, 78 | Infinite three times |
| Median, ms | 49, 46, 46 | 222, 189, 236 |
| Skipped or unusable, of 3,600 | 0, 0, 0 | 1,376, 1,035, 1,591 |
| Acknowledgement, p99, ms | 133, 83, 83 | 2,500, 2,950, 18,100 |
| Cores of all nodes | 16.8, 16.2, 16.0 | 20.0, 21.0, 20.3 |
| Of the estimators | 8.5, 8.6, 8.1 | 9.6, 10.6, 10.0 |
| Wrong `unchecked` values | 2, 0, 0 | 3, 2,080, 834 |
| Wrong `contested` values | 0, 0, 533 | 0, 0, 58 |

The same pairs in calm say nothing of speed, as the host kept the processors waiting for 440 to 550 s in each run. Release 0.3 never became ready. The new code did twice, and then skipped 94% and 80% of the timestamps. So a slow machine is still not survived.
