# The figures of release 0.1

What the [twin](twin.md), [compact estimates](compact-estimates.md) and [cells](cells.md) set out from.

## On one machine

These figures are of commit `814986e`, on one 32-core AMD EPYC virtual machine with nothing else on it. It ran every node, the simulated stations and 150 subscribers over loopback, at 11,000 buses and 192,000 frames/s. Every estimate was checked against the truth. No run broke a promise, skipped a timestamp or gave an unusable one. [Benchmarks](../docs/develop/benchmarks.md) defines the figures. **On separate machines the targets for age are missed**: [scale](../docs/scale.md) has those, and larger grids. Times are in milliseconds.

### Against the targets

| Target | Measured | |
|---|---|---|
| Age, median: 30 | 24.8 to 25.1 | Met |
| Age, p99.9, lab links: 50, also as a machine fails | 27.3 to 28.4 | Met |
| Age, p99.9, field links: 110 | 87.4, over 30 s | Met |
| No skip when a machine fails | None | Met |
| Acknowledgement, p99: 100 | 73 to 80 | Met |
| 12 cores for all nodes | 10.1; 11.0 with field links or the full feed; over 12.1 in the last run below | Met but for that run |
| 100 MB for a concentrator, 1 GB for any other node | 41 MB; 655 MB | Met |

The slowest lab link takes 19 ms, so no age can be much under 20. The rest is about 3 ms of solving and checking, 1 of agreement and 1.5 of delivery.

### Usable state age

Each row is one run, which alternated with one of the [baseline](baseline.md). The baseline's lab runs lasted 60 s, with their fault halfway too.

| `build/age_bench` with | Median | p99 | p99.9 | Worst | Acknowledgement p99 | Node cores | Baseline: median, p99.9; acknowledgement p99; cores |
|---|---|---|---|---|---|---|---|
| `--seconds 600 --seed 1` | 24.9 | 26.4 | 28.0 | 35.9 | 73 | 10.1 | 35.3, 64.0; 86; 10.8 |
| `--seconds 600 --seed 2`, and four nodes killed | 25.1 | 26.6 | 28.4 | 43.4 | 74 | 9.4 * | 34.4, 61.9; 90; 9.5 * |
| `--seconds 600 --seed 3`, and four frozen for 10 s | 24.8 | 26.2 | 27.3 | 52.7 | 74 | 10.1 | 35.3, 70.7; 86; 10.8 |
| `--seconds 30 --links field` | 84.2 | 86.4 | 87.4 | 88.3 | 74 | 11.0 | 93.1, 101.9; 85; 12.2 |
| `--seconds 30 --full-feed` | 26.8 | 28.3 | 30.3 | 31.8 | 79 | 11.0 | 39.1, 79.4; 90; 12.1 |
| The command below | 27.7 | 31.9 | 35.7 | 50.4 | 80 | 12.1 * | 38.3, 130.7; 92; 12.1 * |

The four nodes are those of one machine, struck together: `--kill NODE@300` or `--freeze NODE@300+10` for each node named below. \* Without the killed nodes' cores.

```sh
build/age_bench --seconds 30 --check-archive --scenario silent-and-late \
  --kill estimator-2@6 --kill store-1@12 --kill concentrator-7@18 --kill gateway-1@24
```

- **Real-time threads.** The nodes had the [priorities](../docs/architecture.md) that they ask for, and so had the simulated stations and the subscribers; the baseline's have only a niceness. On another guest, one pair of 20-second runs had a median of 26.6 and a p99.9 of 33.6 with them, and 29.4 and 41.5 under `chrt -b 0`, which turns all priorities off. They cost 0.7 cores there.
- **A busy machine.** On that other guest, in six short runs with lab links, the nodes took 12.0 to 13.3 cores. With field links for 600 s, beside a compiler and a browser, it had a median of 85.6, a p99.9 of 92.3, no skip, and 13.5 cores.

Ages under attack are with the [attack figures](../docs/develop/benchmarks.md).

### Cost by role

Of the first row's run. Memory is the largest process's.

| Role | Nodes | Cores | MB at the start, and end | Mbit/s in | Mbit/s out |
|---|---|---|---|---|---|
| Concentrator | 40 | 4.15 | 39, 39 | 536 | 2,219 |
| Estimator | 5 | 3.53 | 361, 352 | 1,135 | 764 |
| Store | 5 | 1.56 | 148, 240 | 1,488 | 2 |
| Gateway | 4 | 0.87 | 93, 93 | 554 | 1,987 |

With all 150 subscribers on the full feed, the gateways take 1.9 cores and send 10,600 Mbit/s. The simulated stations take another 5 to 6 cores.

## On separate machines

Times are in milliseconds, and each row is one run, too short for a firm p99.9. [Benchmarks](../docs/develop/benchmarks.md) defines the figures, and [performance](../docs/performance.md) has those of one machine.

The separate machines were AMD EPYC virtual machines, 2 ms apart by round trip. Some were up to twice as fast as others. Their traffic went through tunnels that ran on their own cores, and none was seen to send more than about 2.8 Gbit/s. Before each run every clock was set from one machine's, by the quickest of 60 exchanges. No attack was running. The code is of a little before `c2ae5bb`, unless a row names another commit.

### Separate machines

This is the load of 11,000 buses on 73 machines, at `3bf68be`. The tunnels are most of the gap between the last two columns.

| Role | Machines | Cores each | Load: mean, most | Largest process, MB | Mbit/s each: in, out | Cores in all: busy | Meridian's own |
|---|---|---|---|---|---|---|---|
| Concentrator | 40 | 4 or 8 | 15%, 27% | 44 | 16, 57 | 35.3 | 4.5 |
| Estimator | 5 | 8 | 19%, 21% | 414 | 277, 339 | 7.8 | 4.0 |
| Store | 5 | 4 | 21%, 28% | 411 | 336, 1 | 4.1 | 2.0 |
| Gateway | 6 | 8 | 9%, 11% | 158 | 174, 343 | 4.5 | 1.4 |
| 3,200 stations | 11 | 4 or 8 | 26%, 37% | 102 | 10, 56 | 12.1 | 7.0 |
| 150 subscribers | 6 | 8 | 7%, 12% | 77 | 300, 1 | 3.4 | 1.0 |

No timestamp was skipped and no promise broken. The ages are those of delivery to the last subscriber; an unusable timestamp is infinitely old, so where more than one in 1,000 was, the usable state age has no p99.9. On 56 machines the 40 concentrators shared 23. The three sites were 4, 6 and 8 ms apart one way, with `hop_ms = 10`; stations and subscribers were near all three.

| 11,000 buses | Machines | Seconds | Age: median | p99 | p99.9 | Unusable | Acknowledgement p99 |
|---|---|---|---|---|---|---|---|
| One site, lab links (`3bf68be`) | 73 | 40 | 37.5 | 53.4 | 64.8 | 42 of 2,400 | 105 |
| One site, lab links | 56 | 60 | 37.6 | 53.0 | 60.7 | 86 of 3,600 | 2,238 |
| One site, field links | 56 | 40 | 94.3 | 110.2 | 124.5 | 0 | 94 |
| Three sites, lab links | 56 | 50 | 52.7 | 77.2 | 92.2 | 2 of 3,000 | 95 |
| Three sites, field links | 56 | 35 | 112.6 | 132.5 | 148.2 | 0 | 93 |
| All 150 on the full feed, 10.5 Gbit/s (`d038345`) | 62 | 20 | 48.3 | 68.2 | 84.9 | 0 | 93 |
| An estimator's, a store's, a concentrator's and a gateway's machine lose power, 8 s apart, and stay down (`d038345`) | 62 | 40 | 39.1 | 51.1 | 82.6 | 0 | 96 |

Every target for age is missed here. Each figure for acknowledgements is the worst 10 s of any share of the stations. In the second run one station machine's frames failed to arrive for 1.1 s, though it sent them on time; that caused the 2,238 ms and at least 68 of the unusable timestamps. The other unusable estimates mostly lacked 1 to 7% of the channels. Grading counts a frame as punctual when it was due to leave, but the slowest lab link leaves only 1 ms of W, which a tunnel or a clock can take.

| Where the time goes with lab links, means | One site | Three sites |
|---|---|---|
| Until the frames are in, and their signatures checked | 22.5 | 28.6 |
| What is left of the solve | 3.8 | 1.9 |
| Agreement, until a gateway releases the estimate | 4.8 | 10.3 |
| From there to the last subscriber, roughly | 6 | 12 |

### Continental size

A site of 82,000 buses in three grids has 23,855 stations, 298 concentrators, 30 stores and 8 gateways. `init` takes 30 s and 285 MB. A concentrator starts in 0.3 s and 35 MB, and any other node or share of the simulator reads the model in 2 to 3 s. One simulator needs two open files for each station, so under a limit of 20,000 run it in parts. Its replicas [ration what they take in](../docs/develop/estimators.md).

These runs had 56 machines or fewer: replicas and gateways with 8 cores each, `solver_threads = 6`, lab links, and `feed_bench` in place of the concentrators and stations. One subscriber in 50 took everything. A timestamp counts as skipped if any subscriber missed it, and the ages are of the others, at the last subscriber. Each estimate that the grading subscriber got was usable and kept the promises; in the two runs marked * it got one or none.

| Frames/s | Subscribers, gateways | Records delivered | Skipped | Age: median, p99 | Means: frames in and checked | Solve | Agreement | A replica: busy cores, its node thread | MB | Mbit/s in, out |
|---|---|---|---|---|---|---|---|---|---|---|
| 12 | 1,000, 8 | 98.5% | 24 of 240 | 158, 230 | 65 | 21 | 29 | 2.1, 0.33 | 2,321 | 404, 531 |
| 30 | 100, 8 | 97.4% | 19 of 600 | 133, 219 | 54 | 24 | 45 | 3.5, 0.49 | 2,791 | 836, 955 |
| 30 * | 1,000, 8 | 89.9% | All 600 | | 58 | 26 | 45 | 3.7, 0.53 | 2,875 | 892, 995 |
| 60 | 100, 4 | 55.0% | 388 of 600 | 227, 234 | 67 | 42 | 198 | 5.0, 0.71 | 3,637 | 1,439, 1,081 |
| 60 * | 1,000, 8 | 19.0% | All 600 | | 60 | 42 | 181 | 5.5, 0.77 | 3,583 | 1,626, 1,623 |

Replicas and gateways started under `chrt -b 0`, which turns their priorities off, [did better in some runs](continental.md#on-separate-machines).

The whole site, with real concentrators, stores and stations, has run once, on 104 machines with 704 cores, at `3bf68be`. That was before rationing, and it delivered nothing. Its concentrators took 51 cores, its stores 34 and its stations 62, with backlogs being resent.

| What breaks at 60 frames/s, in order | Measured |
|---|---|
| 1. Fan-out | An estimate has 1.07 MB. At half the rate, 1,000 subscribers had all 8 gateways sending 2.8 Gbit/s, second copies of overdue records included. |
| 2. Agreement | The proposer sends a copy to each replica and gateway, 13 MB in all, while every replica's thread and tunnel are busy with frames. More gateways would make that worse. |
| 3. A replica's cores | For each timestamp, about 160 ms of processor time go to 2,386 signatures, 140 to the solve and 65 to the node's thread. The slower machines can't keep their turns. |

[The journal](continental.md) has what was tried, and what is left to try.

### Growth with size

On one busy 32-core AMD EPYC machine, with 150 subscribers, for 10 s. The rate is 12 frames/s, so the five replicas together do the work that each would at 60. The last row is of `a410694`, and the others of a little before `d038345`. They show the shape of the growth, but overstate today's times and cores: intake and the solve are faster now, and `feed_bench` then made replicas check each signature twice.

```sh
build/meridian init site --buses 41000 --wait-ms 20 --rate 12 --concentrators 40 --stores 5 --set solver_threads=8
bench/scale/replicas site 10 --subscribers 150
```

| Buses | Age: median | p99 | Means: frames in | Solve | Agreement | Replicas together: cores | Mbit/s in | Largest, MB | Gateways' Mbit/s out |
|---|---|---|---|---|---|---|---|---|---|
| 2,000 | 24.5 | 26.7 | 19.7 | 2.3 | 0.6 | 0.8 | 45 | 58 | 95 |
| 11,000 | 31.5 | 48.3 | 20.8 | 8.0 | 1.3 | 1.4 | 229 | 427 | 399 |
| 22,000 | 45.8 | 76.2 | 28.5 | 14.8 | 2.7 | 2.0 | 452 | 775 | 805 |
| 41,000 | 58.4 | 81.5 | 33.3 | 18.8 | 3.2 | 3.1 | 839 | 1,254 | 1,485 |
| 82,000 | 122.3 | 164.9 | 66.7 | 41.0 | 7.2 | 6.8 | 1,782 | 2,537 | 3,394 |

Past 82,000 buses the generator stops, and a site has at most 65,534 stations.


## What a change costs

One run of release 0.1 at full load (11,000 buses, 192,000 frames/s, W = 80 ms), with each of 52 nodes on a virtual machine of its own: 2 to 8 cores,
2 ms apart, with no time service. It was installed from the package and bundles, and run without systemd. Six subscribers recorded it.
The steps are those of `bench/operations/steps.py`; `bench/operations/drill BUSES` runs them on one machine.

| Step | Seconds | Skipped | Age, ms: median | worst | Timestamps that lacked a station |
|---|---|---|---|---|---|
| None | 8 | 0 | 99 | 116 | 0 |
| Compare, stage and shadow a model | 17 | 0 | 99 | 148 | 0 |
| Activate it, and roll it back | 12 | 0 | 100 | 223 | 0 |
| A store's machine and an estimator's are destroyed | 14 | 0 | 99 | 150 | 0 |
| Replace both, until there are three copies again | 31 | 0 | 35 | 151 | 0 |
| Make 320 keys and 3,252 certificates, and copy the bundles | 13 | 0 | 43 | 107 | 0 |
| Retire the stations' old keys and certificates | 35 | 0 | 95 | 140 | 0 |
| Retire the nodes' old certificates | 66 | 0 | 36 | 92 | 0 |
| Restart every node | 277 | 0 | 91 | 116 | 3, and at most 4 stations |

The [history checker](../docs/develop/history-checker.md) found no rule broken, over 28,368 timestamps and 97 million acknowledged frames. Skips are
counted through the client library: a feed from a single gateway pauses while that gateway restarts.

Expect ages near W while stations change paths. In the first minute, two stations that sent only forgeries had the same effect.
The new store had about a minute of archive to fetch; a longer one takes longer. On one machine that was busy with
other work, the drill skipped timestamps in most steps, at 600 buses as at 11,000.

## The Python client

On an 11,000-bus demo at 60 frames a second it took all 600 estimates in each of two runs of 10 s, with 0.1 of a core. Their median ages, 59 and 65 ms with
W = 80 ms, were within 10 ms of what the console's banner showed for the gateway. The 32-core machine was busy.
