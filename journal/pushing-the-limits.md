# Pushing the main job to its limits

## The problem

Every figure so far was of one workload: frames of about 115 bytes, 60 a second, on a generated grid with lab links. Fixes to a design are often lost when it changes, so we wanted the hard cases before we chose what to redesign next.

## The runs

Each row is one run of each commit, in turn, on one 32-core AMD EPYC virtual machine with no IFMA. Storms lasted 25 s, with seeds from 70 up. The first commit is before any work on speed. The second, 4e1f5a15, has the first few changes: signatures in AVX2 lanes, the solvers' priority, fewer writes to subscribers, and a check with fewer serial parts.

Each cell has the median and p99.9 of usable state age in ms, and then the timestamps that were skipped or unusable. A star marks a run whose host kept the processors waiting for over 30 s.

| Workload | 8cb8684b | 4e1f5a15 |
|---|---|---|
| The storm | 74; infinite; 17* | 55; 131; 0* |
| On 24 cores | 65; infinite; 2 | 45; 72; 0 |
| An estimator is killed | 57; infinite; 10 | 46; 101; 0 |
| 120 frames a second at 5,500 buses | 45; infinite; 20 | 37; 47; 0 |
| Field links, with W = 80 ms | 125; 197; 0 | 101; 115; 0 |
| ACTIVSg10k | 52; infinite; 4 | 43; 71; 0 |
| Calm, while 1,000 subscribers reconnect | 44; 149; 0, and served in 3.3 s | 39; 52; 0, and served in 2.6 s |
| Calm, on half the cores | 38% usable, and one unusable | **4% usable, and 119 unusable** |
| The storm with three-phase frames | | **Never ready*** |
| Calm, with plain three-phase devices | | **88; infinite; 257 of 1,200** |

We ran five workloads again at 91e6f091, which has all of that work on speed.

| Workload | 8cb8684b | 91e6f091 |
|---|---|---|
| The storm, for 40 s | 64; 174; 0 | 40; 51; 0 |
| An estimator is killed | 65; infinite; 6 | 38; 50; 0 |
| Calm, while four of the 40 concentrators freeze | 37; 196; 1 | 31; 153; 0 |
| The storm on 16 cores, where late stations void both runs | 741 of 1,500 | **830 of 1,500** |
| Calm, on half the cores | 35% usable on 6 cores, and none unusable | **14% on 5, and 8 unusable** |

## What they showed

**A gain on a machine with room was a loss on one without.** With solvers above concentrators, a shortage of cores starved the frames, and acknowledgements took 11 s. Only the drill showed that, and no test did. Solves now [yield under strain](where-the-time-goes.md), which won back only a part. On 16 cores the new code is no better than the old, as it has saved far more waiting than work.

**Wide frames are the hard case.** `init --three-phase` gives each channel its three phases and three sequences, so that a frame has about 430 bytes. We had guessed that the cost was by the frame, and that width would matter little. A second try of that storm, on a quiet Xeon with its files in memory, did become ready, and then skipped 324 of 600 timestamps.

| That run | Cores | Mbit/s in | Out | With narrow frames, at 8cb8684b |
|---|---|---|---|---|
| Concentrators | 5.5 | 1,743 | 8,578 | 3.7; 514; 1,500 |
| Estimators | 6.3 | 5,446 | 233 | 8.4; 1,129; 581 |
| Stores | 5.8 | 3,597 | 423 | 1.9; 698; 71 |

The stations send 660 Mbit/s on each path. Three copies and two readers need five times that, or 3,300 Mbit/s. The concentrators sent 2.6 times as much, because each path sends everything, and takeovers then add readers. At 1,100 buses, sealing took 52% of the stores' time and reading segments back 9%. The concentrators' profile was flat, with nothing over 5%.

## What stands in the way

[Wide frames](wide-frames.md) has what was then built, and corrects the count above: each reader needs both paths, and in calm a store gets each frame only once.

Concentrators now trim unsigned frames to the phasors that the model uses. At 1,100 buses that took 41% off the estimators' bytes with plain devices, and 25% with a tenth of the stations signed. The stores' and the concentrators' processor time fell by about 5% at best. **The three-phase storm hasn't been run again at full size**, so it must be taken to skip still. These are left:

- Signed frames go whole, each with its predecessor, and are a third of what estimators take in.
- Each of three stores seals the same window by itself, for 27% of its time. One could seal it and pass it on.
- Stores that are late are sent frames by both paths, which adds up to 40% to their bytes just when they are short of time.

At 28c452bc, with frames trimmed for the estimators, that storm still skipped 264 of 900 timestamps on the EPYC machine, and 11 more were unusable. The concentrators took 6.3 cores and the stores 5.3, and half of the acknowledgements took over 2 s. So the way to the stores is the next bottleneck, though we didn't separate their processors from their one shared disk.
