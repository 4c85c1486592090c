# Release 0.2 on one machine

These figures are of releases 0.2 and 0.1. Each range is of three runs of `build/age_bench --seconds 20 --seed N`, with seeds 1 to 3. A run has 1,200 timestamps, so its p99.9 is only the second-worst one. None of these calm or storm runs skipped a timestamp or broke a promise.

## Calm

Release 0.2, at commit `3b3200e`, alternated with 0.1.

| | Release 0.2 | Release 0.1 | Target |
|---|---|---|---|
| Usable state age, median | 29.2 to 29.4 | 24.9 to 25.4 | 30 |
| p99.9 | 33.6 to 36.9 | 27.2 to 28.2 | 50 |
| Unusable timestamps | 0 | 0 | |
| Acknowledgement, p99 | 81 to 83 | 74 to 76 | 100 |
| Cores of all nodes | 15.0 to 15.3 | 10.4 to 10.6 | 12: **missed** |
| Bytes out of the concentrators for a frame | 875 to 876 | 1,440 to 1,445 | 900 |

**On one machine 0.2 is 4 ms slower than 0.1, and takes nearly half as many cores again.** It sends far fewer bytes, but loopback gives nothing back for that. The slowest lab link takes 19 ms, so no age can be much under 20.

| Role | Nodes | Cores | Release 0.1's | Largest process at the end, MB | Mbit/s out | Release 0.1's |
|---|---|---|---|---|---|---|
| Concentrator | 40 | 5.4 to 5.5 | 4.2 to 4.4 | 39 to 40 | 1,344 to 1,346 | 2,212 to 2,219 |
| Estimator | 5 | 5.6 to 5.8 | 3.6 to 3.7 | 461 to 496 | 313 to 316 | 763 |
| Store | 5 | 2.6 to 2.7 | 1.5 to 1.7 | 175 to 242 | 41 to 49 | 2 |
| Gateway | 4 | 1.3 to 1.4 | 0.9 to 1.0 | 116 to 120 | 644 to 701 | 1,987 to 2,038 |

## In the storm

With `--scenario storm`. Each cell gives seeds 1, 2 and 3. An unusable estimate has an infinite age. The two releases ran on different machines of the same kind.

| | Release 0.2 | Release 0.1 |
|---|---|---|
| Usable state age, median | 43.6, 42.8, 40.1 | infinite, 69.4, 61.5 |
| p99 | 69.6, 55.5, 51.5 | infinite, 81.1, infinite |
| Unusable timestamps | 1, 1, 0 | 883, 1, 39 |
| Acknowledgement, p99 | **199**, 94, 93 | 93, 91, 196 |
| Cores of all nodes | 19.6, 18.7, 17.8 | 18.1, 17.8, 17.9 |

In the first run the machine's processors waited 10 s for its host's, and in the others under 0.5 s.

## Short of cores

A site that is short of cores starts, saves frames as fast as they are made, and skips the timestamps that it has no time for. Here `taskset` holds the whole benchmark, stations and subscribers included, to 16 cores for 10 s. The stations then send late too, so these runs don't count as measurements of age.

| | Release 0.2 | [The baseline](baseline.md), on another such machine |
|---|---|---|
| Ready after, s | 13, 11, 12 | Not in 45, 16, 13 |
| Skipped or unusable, of 600 | 119, 352, 81 | No run, 257, 187 |
| Acknowledgement, p99 | 343, 563, 405 | No run, 323, 232 |

In the storm, 24 cores are too few as well: one run skipped 441 of 600.

## Backfill

In one run of `bench/concentrator/ingest.py --buses 11000 --wait-ms 20 --outage 15` with release 0.2, all stations were cut off for 15 s. Nothing was lost, and the backlog was gone about 20 s after they began to dial again.

| From their return | Resent, times the live rate | Age: median, p99 |
|---|---|---|
| First 10 s, with 6,400 handshakes | 0.4 to 0.5 | 102 to 217; some timestamps are skipped |
| Next 10 s | 1.3, then 1.0 | 30 to 31; 54 to 77 |
| Before the outage | | 26; 32 |

**The target of twice the live rate is missed** at this size on one machine, whose cores the simulator and the stores then nearly fill.
