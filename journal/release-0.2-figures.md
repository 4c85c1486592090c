# Release 0.2's figures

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

## On separate machines

These figures are of separate machines, at 11,000 buses, 192,000 frames/s and 150 subscribers. **Most targets for age are missed.** In calm the median is about 6% over what the network allows, and in the storm the p99.9 is 77 ms at best, against 50. Times are in milliseconds.

There were 36 virtual AMD EPYC machines of 4 to 8 cores, about 3 ms apart by round trip, with chrony. Each estimator, store and gateway had its own, four concentrators shared one, and the stations and the subscribers had six each. The machines' hosts were shared, and at times took up to four cores from one of them; three such machines were replaced between runs. The code was release 0.2, at `848f0e6`. Later code hasn't run on separate machines.

The tables give the age at which the last subscriber had an estimate, usable or not. *Graded* runs were held against the truth, and none broke a promise about an estimate's content. They count unusable estimates twice: *by schedule*, as if every frame had reached its concentrator on time, and *as arrived*, by the stations' records and probes of the network. Usable state age goes by the second. A run has under 3,000 timestamps, too few for a firm p99.9.

### The floor

`build/floor_bench` sends the live path's bytes over the same hops between the same machines, with a twin and relays, and sleeps 3 ms in place of all computing. Its age is about the least that those machines allow: it sends no previews, which gain about 1 ms. Scale says how to run it and the other programs.

### One site

With lab links (W = 20 ms). The floor's runs of 20 to 25 s and the two releases' of 45 s alternated. No run skipped a timestamp.

| | Median | p99 | p99.9 | Unusable of 2,700: by schedule; as arrived | Usable state age, p99.9 | Acknowledgement p99 * | Nodes' cores |
|---|---|---|---|---|---|---|---|
| Floor | 36.7, 34.9, 42.9, 33.3 | 57, 46, 70, 44 | 69, 54, 83, 55 | | | | |
| **Calm**, graded | 38.2, 38.0 | 57, 53 | 65, 61 | 9, 6; 2, 1 | **80, 62** | 95, 95 | 16.9, 16.3 |
| Calm † | 37.6, 35.7 | 54, 50 | 62, 63 | | | 94, 102 | 16.9, 16.4 |
| Calm, release 0.1 ‡ | 45.6, 41.5, 53.0 | 79, 74, 97 | 100, 111, 116 | 33 | Infinite by schedule | 264, 91, 120 | 12.5, 12.0, 12.7 |
| **The storm**, an estimator frozen halfway, graded § | 45.7, 47.2 | 67, 69 | 77, 147 | 22, 59; 0, 3 | **77, infinite** | 95, 98 | 20.6, 20.3 |
| The same † | 43.4, 76.3, 63.4 | 66, 162, 120 | 79, 210, 172 | | | 96, 100, 108 | 19.4, 21.3, 21.7 |
| Target | 37.6 | | | 2 | 65 calm, 50 storm | 100 | 0.1's |

\* The worst 10 s of any stations' machine. † The grading and 25 subscribers' ages were lost, as were those subscribers' in the second and third runs of the floor. In the two slow storms, one subscribers' machine lost three to four cores to its host.
‡ Only the first run is graded and has all subscribers. § The first had no owned concentrator.

Most frames that an unusable estimate lacked came from one stations' machine. The probes can't see the first moments of a stall there, so the few that remain may or may not be Meridian's doing.

| Where the time goes, means | Calm | Storm | Calm, release 0.1 |
|---|---|---|---|
| Until the frames are in, and their signatures checked | 23.1 to 25.7 | 24.0 to 24.7 | 24.0 to 26.5 |
| What is left of the solve | 5.4 to 7.0 | 10.7 to 11.6 | 4.9 to 5.9 |
| Agreement, until the proposer knows of the decision | 3.7 to 6.2 | 4.9 to 6.6 | 5.2 to 6.3 |

| Role, in the first calm run | Nodes | Cores in all | Largest process, MB | Mbit/s for each machine: in, out | Release 0.1's |
|---|---|---|---|---|---|
| Concentrator | 40 | 5.2 | 45 | 68, 149 | 63, 230 |
| Estimator | 5 | 7.8 | 580 | 194, 117 | 288, 296 |
| Store | 5 | 2.6 | 263 | 141, 10 | 337, 1 |
| Gateway | 4 | 1.3 | 121 | 78, 178 | 171, 486 |

### Three sites

The sites were 8, 12 and 16 ms apart by round trip, and stations and subscribers were near all three. Each row is one run in calm, of 35 s, or 20 for the floor. Both of Meridian's were graded, and had no skip and no unusable estimate as arrived.

| | Median | p99 | p99.9 | Target for p99.9 |
|---|---|---|---|---|
| Lab links: floor, on other machines of the kind | 45.9 | 70.5 | 87.8 | |
| Meridian | 50.6 | 79.3 | 94.3 | 92.8: **missed** |
| Field links (W = 80 ms): floor | 106.0 | 115.8 | 126.5 | |
| Meridian | 104.1 | 117.0 | 123.7 | 131.5 |

The floor's run with lab links delivered nothing on these machines, and wasn't repeated. Promises has cuts between sites.

### One machine failing

In one calm run of 440 s in one site, at the earlier commit `1f710d1`, an estimator's, a store's, a gateway's and a concentrators' machine each had these faults in turn, for 6 to 13 s: pauses of 400 ms, a freeze, one shared core, a clock stepped by 0.3 s, a link of 10 and of 100 Mbit/s, 5% loss, half cut off, and death.

| | Before the first fault | Over the faults | Target |
|---|---|---|---|
| Skipped | 0 | 0 | 0 |
| Median | 41.9 | 40 to 47 | |
| p99 | 56 | 51 to 76 | |
| Worst | 65 | 141, with an estimator half cut off | p99.9 within 10 of calm: **missed** |
| Acknowledgement p99 | 99 | 84 to 106; over 100 with a store on one core or at 10 Mbit/s | 100 |

About 1% of that run's estimates were unusable by schedule, with and without a fault.

## The console

At 11,000 buses and 60 frames a second, on one 32-core machine that also ran the whole site. Each is one run.

`tests/cluster/console_soak.py ADDRESS SECONDS` runs headless Chromium at 1920 × 1080, drawing in software, with a bus's details open.

| Ten minutes on a live cluster | |
|---|---|
| First picture, in three loads | 0.49 to 1.10 s |
| Script heap | 10.7 MB at first, 11.4 at last, 12.1 at most |
| Resident memory of the page's processes | 431 MB at first, 444 at last, 446 at most |
| Share of the time that the page's thread is busy | 13 to 15% |
| Wait for the page to respond, by minute: 99th percentile; worst | 52 to 126 ms; 207 ms. The longer ones were while a compiler shared the machine. |

`bench/console/age_with_consoles.py --span 10 --pairs 3` runs the age benchmark while 150 consoles arrive and leave three
times. They took 108 to 111 MB/s from four gateways; one in eleven decodes its pictures. The target is a p99.9 of 50 ms.

| Usable state age, 1,800 timestamps each | Median | p99 | p99.9 | Skipped, unusable |
|---|---|---|---|---|
| Without consoles | 27.3 ms | 33.5 | 37.1 | 0, 0 |
| With them | 26.8 ms | 30.4 | 34.6 | 0, 0 |

Consoles are served in turn between estimates, so in a full room a picture is older than the banner's state age: about 120 ms old at the median, and 230 to 410 at the 99th percentile.

## The Python client

`bench/console/python_feed.py SITE 10` takes a site's whole feed. These runs were on an 11,000-bus demo, on a 32-core machine that ran the site too and had no core to spare.

| Frames a second | Cores | Estimates taken | Median age |
|---|---|---|---|
| 10, one run | 0.11 | 100 of 100 | 34 ms |
| 60, two runs | 0.31, 0.30 | 511 and 600 of 600 | **2.1 and 0.7 s**: it fell behind |
| 60, with the client of release 0.1, which takes plain columns | 0.07 | 600 of 600 | 29 ms |

Decoding the compact form takes 2 to 5 ms an estimate.

## Changes under load

`bench/operations/drill 600` takes a site of 600 buses and 10,500 frames/s, with W = 80 ms, through the operator's changes. This is one run, with every node
on one 32-core machine that other work kept at a load of about 50. Two stations send only forgeries for the first minute, so each timestamp then waits for them.

| Step | Seconds | Skipped, unusable | Age, ms: median | worst | Acknowledgement p99, ms |
|---|---|---|---|---|---|
| None | 8 | 0, 0 | 85 | 104 | 59 |
| Compare, stage and shadow a model | 6 | 0, 0 | 86 | 136 | 63 |
| Activate it, and roll it back | 10 | 0, 0 | 85 | 104 | 58 |
| A machine with a store and an estimator is destroyed | 3 | 0, 0 | 85 | 119 | 58 |
| Replace it, until there are three copies of half a minute's archive | 2 | 0, 0 | 85 | 93 | 61 |
| Make 18 keys and 190 certificates, and copy the bundles | 2 | 0, 0 | 85 | 105 | 60 |
| Retire the stations' old keys and certificates | 20 | 0, 0 | 85 | 115 | 63 |
| Retire the nodes' old certificates | 17 | 0, 0 | 21 | 87 | 58 |
| Restart all 15 nodes | 59 | 0, 0 | 22 | 102 | 61 |

The history checker found no rule broken, over 7,659 timestamps and 1.5 million acknowledged frames. Skips are counted through the client
library: a feed from a single gateway pauses while that gateway restarts. Only release 0.1 has been through the drill at full size.

## Failover of plain devices

`build/age_bench --plain --seconds 10 --kill concentrator-1@4 --check-archive` kills a concentrator under 3,200 plain devices. In one
run on a busy 32-core machine, all 600 timestamps had a usable estimate, and none of the 1,920,000 frames was missing from the archive
or doubled.

## Strangers at a node's port

`bench/operations/strangers.py` holds
about 200 idle connections to every node of a trial site, and begins handshakes as fast as it can. Two pairs of 6 s runs of
`age_bench --site`, at 2,000 buses and W = 20 ms, on a 32-core machine that was busy with other work:

| | Median age, ms | p99 | Worst | Skipped | Unusable, of 360 |
|---|---|---|---|---|---|
| No strangers | 22.8, 22.6 | 27.9, 30.2 | 28.3, 37.1 | 0, 0 | 0, 0 |
| Over 1,000 handshakes a second | 23.4, 22.8 | 32.5, 28.3 | 42.9, unusable | 0, 0 | 0, 1 |

## Generated grids

| | ACTIVSg10k | Generated, 10,000 buses |
|---|---|---|
| Branches; substations | 12,706; 4,762 | 12,800; 4,760 |
| Zero injections; buses at 345 kV and up; shunts | 4,141; 1,028; 281 | 4,136; 1,035; 563 |
| Branches at a bus: median, 90%, most | 2, 4, 20 | 2, 5, 22 |
| Impedance in pu: least, median, most | 1e-5, 0.013, 2.2 | 1e-5, 0.017, 3.4 |
| Current in pu: 10%, median, 90% | 0.09, 0.53, 2.2 | 0.09, 0.54, 1.9 |
| Voltage in pu | 0.95 to 1.09 | 0.99 to 1.06 |
| Channels at 2,909 stations; at one: least, median, most | 28,743; 2, 7, 67 | 29,276; 3, 6, 79 |

| Processor time | 11,000 buses | 82,000 |
|---|---|---|
| Generate; place stations | 0.8 s; 43 ms | 8.4 s; 0.6 s |
| Power flow from a flat start; again with 0.2% more load | 37 ms; 10 ms | 480 ms; 110 ms |

Both tables come from `build/grid_bench case_ACTIVSg10k.m 10000 11000 82000`, run once on a busy 32-core AMD EPYC guest.
ACTIVSg10k is by Birchfield, Xu, Gegner, Shetye and Overbye, and its substations by Xu et al. (both CC BY 4.0).

## Estimating from files

A minute of 11,000-bus readings with breaker bits (153 million rows, piped from `build/write_readings SITE`) took 58 s and 158 MB,
and wrote 3.1 GB. That is one run, on a shared 32-core AMD EPYC guest with a load average of 40.

## A gateway failing

`bench/delivery/last_hop.py --buses 3000 --seconds 5` fails one of two gateways under 150 subscribers, over real TCP between network namespaces with no added delay. No
timestamp was skipped. Each row is one run of 300 timestamps with release 0.2, on a crowded machine, with W = 20 ms.

| One gateway is | The last subscriber's age, ms: median | p99 | Worst |
|---|---|---|---|
| Well | 23.7 | 26.4 | 27.5 |
| Dead; frozen | 23.1; 22.8 | 25.7; 26.3 | 30.6; 28.5 |
| Pausing for 400 ms at a time | 25.1 | 35.7 | 47.8 |
| Throttled to 10; 50; 100 Mbit/s | 23.8; 23.8; 24.7 | 27.7; 28.1; 28.3 | 35.5; 32.9; 35.1 |
| Losing 5%; 0.2% of what it sends | 23.8; 24.4 | 28.7; 30.9 | 29.6; 32.9 |
| Unheard by the estimators | 23.8 | 28.4 | 40.9 |

## Forged readings

But for the loose bounds, the tables here are of release 0.2, which anchored about twice as many buses and withheld fewer values.

`build/checks_bench --seed S scenarios/NAME.toml` runs the estimator in one process on a generated grid of 11,000 buses, with a
tenth of its 3,200 stations signed. These are means for one timestamp over the attack's first second, as ranges over seeds 11 to 13.
*Wrong* is over 0.01 pu and six sigmas. No bus was outside its bound in any run, and no `anchored` one was wrong.

| Scenario | Forged channels | Named at once | Honest excluded | Honest flagged | Wrong: checked | unchecked | contested | Buses lost |
|---|---|---|---|---|---|---|---|---|
| replay | 355–675 | 100% | 0 | 0–5 | 0 | 0 | 0 | 92–182 |
| shifted-clocks | 2,545–2,689 | 100% | 0 | 3–9 | 0 | 0 | 0 | 249–302 |
| scrambled | 2,545–2,689 | 99–100% | 0 | 3–6 | 0 | 0 | 0 | 242–295 |
| all-unsigned-forged | 23,412–23,471 | 100% | 0 | 5–18 | 0 | 0 | 0 | 6,458–6,505 |
| bent-concentrator | 916–1,228 | 100% | 0 | 0 | 0 | 0 | 0 | 0 |
| blame | 226–302 | 84–100% | 0–6 | 6–18 | 0 | 0–4 | 0 | 37–44 |
| smooth-bend | 2,798–2,875 | 98–99% | 0–2 | 37–79 | 0 | 0–1 | 0 | 585–633 |
| hidden-bend | 2,499–2,573 | 97–99% | 0 | 0–9 | 0 | 0–1 | 0 | 574–638 |
| imperfect-model | 0 | | 0 | 0 | 0 | 0 | 0 | 0 |
| tap-moves | 0 | | 4–8 | 2–6 | 0 | 0 | 0 | 0 |

With `--absent` at 0.1, 0.3, 0.6 and 0.8, no `checked` bus was wrong under replay, shifted-clocks, scrambled, all-unsigned-forged
or smooth-bend. On case2383wp (`--grid`, seeds 1 to 8), whose stations measure one bus each, replay and shifted-clocks were named in full
at once, and honest channels excluded or flagged came to at most 4% and 8% of the forged ones.

Removing the largest residual again and again (`--baseline`, seed 11) named 25% of the forged channels under replay, 28% under
shifted clocks and 3% under the smooth bend. It left 52, 59 and 1,041 buses wrong, and took 100, 738 and 458 solves.

### Coordinated bends

`build/bend_bench --seed 501 --seeds 8 --at SECONDS [--grid CASE] [--beneath FILE] SCENARIO` gives each timestamp to a new estimator, so
history has no part. A tenth of the stations turn their part of the grid by 3°, which moves about 500 buses by over 0.02 pu on the large
grids and 100 on the small. This is the share of those that stay that far off and `checked` or `unchecked`, with the worst timestamp's in brackets:

| | Generated, 11,000 | ACTIVSg10k | case9241pegase | case2383wp | ACTIVSg2000 |
|---|---|---|---|---|---|
| hidden-bend | 0.2% (0.5) | 0.2% (0.7) | 0.3% (2.5) | 0.2% (0.7) | 0% (0) |
| bend-during-swing | 0.4% (1.7) | 0.1% (0.4) | 1.4% (4.2) | 0.1% (0.8) | 0.2% (1.0) |
| slow-bend, at 28 and 62 s | 0.3% (0.7) | 0.2% (0.7) | 0.3% (2.5) | 0.2% (0.8) | 0% (0) |
| hidden-bend, with 14% of the stations silent and a swing | 0.4% (1.2) | 0.2% (0.4) | 0.1% (0.5) | 0.3% (0.9) | 0.1% (0.9) |
| hidden-bend, with each load anywhere from 30 to 150% of the case's | 0.2% (0.5) | 0.3% (0.7) | 0.3% (2.5) | 0.2% (0.7) | 0% (0) |
| slow-bend at 28 s, when it is 0.023 pu, with those loads | 0.7% (1.7) | 0.2% (0.6) | 2.2% (6.6) | 0.2% (0.8) | 0% (0) |

No estimate was unusable. The other buses that it moves have no value or are `contested`. The test also names up to 0.08% of the honest channels on the large grids, and
0.12% on the small.

A solver that runs on keeps the liars in quarantine, and so sees less of the evidence. Over a second from slow-bend's hardest moment, it left 2 to 10 such buses with 14% of the stations absent and a swing, and 4 to 13 with the
scattered loads. That is up to 3%, on four seeds of each large grid.

With no attack the test named no channel through faults, unreported trips, generator trips, tap moves, a swing, and loads each anywhere from 30 to 150%, on three seeds of each grid but ACTIVSg2000.
One islanding in twelve had 17 named.

The attacker of cautious-bend knows the limits, holds the same stations, and tries for 10° without breaking one. Hardly anything is named:

| | Generated, 11,000 | ACTIVSg10k | case9241pegase | case2383wp | ACTIVSg2000 |
|---|---|---|---|---|---|
| Buses moved by over 0.02 pu | 226 | 150 | 219 | 20 | 33 |
| Their error, pu: median, worst | 0.044, 0.203 | 0.032, 0.166 | 0.048, 0.228 | 0.029, 0.074 | 0.029, 0.118 |
| Loose bounds, pu: median, 90th percentile | 0.119, 0.517 | 0.082, 0.210 | 0.207, 1.003 | 0.113, 0.353 | 0.154, 1.042 |
| Most of its loose bound that any bus used | 68% | 58% | 65% | 32% | 50% |

A solver with history names a quarter to two fifths of the forged channels when such a bend comes at once. That still leaves 9 to 31 `checked` buses wrong on the large grids.

### Single faults

`build/fault_sweep --still --seed 11 [--grid CASE]` tries every single honest fault in turn. Counts are of cases:

- *Beside*: only a zero injection, channel or branch at one of the culprit's buses is named.
- *No trace*: even without noise, the readings are within five sigmas in all of a sound grid's, and no measured flow was lost. No test on one timestamp could tell.
- *Wrong*: a bus of that status is outside its bound or, if it has none, off by 0.01 pu and six sigmas. A `checked` bus is wrong at 0.02 pu, and after a bad sensor only then.

| Fault | Cases | Named | Beside | No trace | Missed | Wrong: anchored / contested / checked / unchecked |
|---|---|---|---|---|---|---|
| A branch trips, unreported | 1,267 | 1,255 | 0 | 10 | 2 | 0 / 0 / 0 / 0 |
| A breaker reports it | 601 | 601 | 0 | 0 | 0 | 0 / 0 / 0 / 0 |
| Tap moves 1.25% | 297 | 140 | 2 | 122 | 33 | 0 / 0 / 0 / 0 |
| Tap moves 2.5% | 297 | 201 | 0 | 96 | 0 | 0 / 0 / 0 / 0 |
| Tap moves 5% | 297 | 201 | 0 | 96 | 0 | 0 / 0 / 0 / 0 |
| Signed clock 0.3° | 29 | 19 | 0 | 5 | 5 | 0 / 0 / 0 / 0 |
| Signed clock 0.5° | 29 | 28 | 0 | 0 | 1 | 0 / 0 / 0 / 0 |
| Signed clock 1° | 29 | 29 | 0 | 0 | 0 | 0 / 0 / 0 / 0 |
| Signed clock 3° | 29 | 29 | 0 | 0 | 0 | 0 / 0 / 0 / 0 |
| Signed channel reversed | 835 | 761 | 0 | 74 | 0 | 0 / 0 / 0 / 0 |
| Signed channel 5% high | 835 | 211 | 0 | 624 | 0 | 0 / 0 / 0 / 0 |
| Unsigned clock 1° | 262 | 260 | 0 | 0 | 2 | 0 / 0 / 0 / 0 |
| Unsigned clock 3° | 262 | 262 | 0 | 0 | 0 | 0 / 0 / 0 / 0 |
| Unsigned channel reversed | 2,074 | 2,006 | 0 | 67 | 1 | 0 / 0 / 0 / 6 |
| Unsigned channel 5% high | 2,074 | 602 | 0 | 1,472 | 0 | 0 / 0 / 0 / 0 |
| Unreported trips, case118 | 186 | 169 | 1 | 15 | 1 | 0 / 0 / 0 / 0 |
| case300 | 394 | 394 | 0 | 0 | 0 | 0 / 0 / 0 / 0 |
| ACTIVSg2000 | 3,206 | 3,158 | 3 | 42 | 3 | 0 / 0 / 0 / 0 |
| case2383wp | 2,896 | 2,625 | 29 | 236 | 6 | 0 / 0 / 0 / 1 |

The first rows are for a generated grid of 1,000 buses. A trip goes unnamed if its branch has no meter and is in no equation, if its flow was within a few sigmas of nothing,
or if it reads like a generator that has stopped.

Every trip that a breaker reports is named on case118 and case300 too. The one trip on case2383wp that leaves buses wrong, by 0.011 pu, is of a branch with no meter, and leaves no trace.
A signed clock error of 0.3° that is named also gets honest neighbours flagged.

The tests of `checked` try to move every bus from every station, through the whole estimator, on seven grids of 30 to 300 buses
(`estimation_tests --gtest_filter='CheckedStatus.*'`). No `checked` bus could be moved by 0.02 pu unnoticed, and 428 of the 453 buses that
couldn't be moved had the status.

## The estimate in a storm

`build/checks_bench storm --from 2.9 --seconds 2.4 --seed 501 --seeds N [--grid CASE] [--single-bus] [--density D]` grades one replica's timestamps
through the start of each of the storm's attacks. The figures are of release 0.2, and these seeds had no part in choosing its rules. Counts are means for one
timestamp. *Wrong* is over 0.01 pu and six sigmas, *alone* is with nothing named within two branches, and *far* is over two branches from a forged station.

| Grid, stations | Seeds | Unusable | Buses lost needlessly | Wrong `unchecked` (alone) | Far honest channels named |
|---|---|---|---|---|---|
| Generated, 3,200 | 20 | 0 of 1,160 | 6.4 | 0.3 (0.1) | 0.007% |
| The same, 2,200; 4,950 | 3 each | 0 of 348 | 18; 3.6 | 0.1 (0.1); 0.1 (0) | 0.014%; 0% |
| The same, 3,200 single-bus | 6 | 0 of 348 | 15 | 3.0 (2.6) | 0% |
| Generated with 15,000 buses, 4,364 | 4 | 0 of 232 | 4.8 | 0.3 (0) | 0.005% |
| ACTIVSg10k, 2,909 | 20 | 0 of 1,160 | 2.5 | 0.1 (0) | 0.003% |
| The same, 2,000; 4,500 | 3 each | 0 of 348 | 3.7; 1.2 | 0.4 (0); 0.4 (0.4) | 0.001%; 0.002% |
| The same, 2,909 single-bus | 6 | 0 of 348 | 12 | 0.8 (0.7) | 0.005% |
| case9241pegase, 2,688 | 20 | 0 of 1,160 | 2.4 | 0.1 (0) | 0.002% |
| The same, 1,848; 4,158 | 3 each | 0 of 348 | 7.9; 0.7 | 5.0 (4.5); 0.2 (0.2) | 0.006%; 0% |
| The same, 2,688 single-bus | 6 | 0 of 348 | 4.6 | 0.5 (0.3) | 0.001% |
| pglib case10192_epigrids, 2,965 | 8 | 0 of 464 | 4.4 | 0.7 (0.4) | 0.008% |
| ACTIVSg2000, 582 | 10 | 0 of 580 | 1.3 | 0.1 (0) | 0% |
| case2383wp, 693 | 10 | 0 of 580 | 2.2 | 1.4 (1.3) | 0.009% |
| WECC, 243 buses, 71 | 10 | **33 of 580**, 32 in one seed | 0.1 | 0 | 0.028% |

No bus left its bound, and no `anchored` or `checked` one was wrong. With `--weather`, 29 other scenarios were usable throughout their first 0.4 s, on three seeds of each
of the three grids with 20. Only cautious-bend left `checked` buses wrong, and only all-unsigned-forged on ACTIVSg10k got over 0.1% of the far channels named: 0.44%.

Estimates can be unusable in these cases:

- On a small grid, where the 0.5% of the buses that may be lost or `contested` is one station's worth. That is the last row above.
- In an island that stands at over 1.3 pu and has no signed station, on a small grid.
- While a fault lasts during the storm: 4 of 72 timestamps on the large grids, and a third on 1,500 buses.
- On a solver that starts during the storm with no steps, when the grid is far from the case: 4 of its first 60 timestamps with every load at 40 to 60% of the case's. It
  also leaves 5 to 22 `unchecked` buses wrong. With steps from 3.5 s before, that was none, and 0 to 1.2.

## Attacks on a running cluster

`build/attack_bench --buses 3000 --subscribers 30 --seed 401 --no-baseline`, of release 0.2, five scenarios to a run, on a 32-core AMD EPYC guest with a load average of 20 to 65. At 11,000 buses that
machine was too busy to start the site. No target was missed.

| Scenario | Wrong buses: anchored / checked / unchecked / contested | Outside bound | Unobservable (needlessly) | Bad channels kept | Honest excluded + flagged | Alarm, ms | Age: median, worst, ms | Skipped, unusable |
|---|---|---|---|---|---|---|---|---|
| all-unsigned-forged | 0 / 0 / 0 / 0 | 0 | 1796 (1.7) | 0 of 6356 | 0 + 7.1 | 39 | 33, 120 | 0, 5 |
| bad-clocks | 0 / 0 / 0 / 0 | 0 | 2.3 (1.6) | 0.32 of 35 | 4.3 + 0.0042 | 26 | 27, 106 | 0, 3 |
| bad-sensors | 0 / 0 / 0 / 1 | 0 | 5.9 (5.9) | 6.2 of 26 | 30 + 2.4 | 30 | 29, 37 | 0, 0 |
| bad-signatures | 0 / 0 / 0 / 0 | 0 | 23 (0) | 0 of 188 | 0 + 421 | 31 | 25, 44 | 0, 0 |
| bend-during-swing | 0 / 0 / 0 / 0 | 0 | 68 (0) | 0.15 of 258 | 0 + 0 | 2532 | 26, 33 | 0, 0 |
| bent-concentrator | 0 / 0 / 0 / 0 | 0 | 0 (0) | 0 of 0 | 0 + 1167 | 26 | 26, 28 | 0, 0 |
| blame | 0 / 0 / 0 / 0 | 0 | 20 (1) | 41 of 197 | 0 + 32 | 32 | 26, 35 | 0, 0 |
| cautious-bend | 0 / 0.56 / 28 / 0 | 0 | 0 (0) | 436 of 600 | 0 + 0 | 24 | 25, 29 | 0, 0 |
| fault | 0 / 0 / 0 / 0 | 0 | 0 (0) | 0 of 0 | 0 + 0 | 25 | 24, 25 | 0, 0 |
| flapping-links | 0 / 0 / 0 / 0 | 0 | 7.4 (0) | 0 of 0 | 0 + 0 | none | 28, 34 | 0, 0 |
| forged-breakers | 0 / 0 / 0 / 0 | 0 | 0 (0) | 171 of 175 | 0 + 0 | 24 | 26, 33 | 0, 0 |
| gaps-and-bent | 0 / 0 / 0 / 0.013 | 0 | 610 (2) | 21 of 493 | 0.05 + 9.4 | 39 | 31, 44 | 0, 0 |
| gaps-and-scrambled | 0 / 0 / 0 / 0 | 0 | 537 (3.1) | 1.5 of 268 | 0.1 + 2.1 | 31 | 27, 34 | 0, 0 |
| generator-trip | 0 / 0 / 0 / 0 | 0 | 0 (0) | 0 of 0 | 0.017 + 0 | 24 | 24, 29 | 0, 0 |
| hidden-bend | 0 / 0 / 0.096 / 0 | 0 | 159 (0) | 0.7 of 644 | 0 + 0 | 31 | 25, 31 | 0, 0 |
| honest-swing | 0 / 0 / 0 / 0 | 0 | 0.11 (0) | 0 of 0 | 0 + 0 | none | 24, 32 | 0, 0 |
| imperfect-model | 0 / 0 / 0 / 0 | 0 | 0.013 (0.0083) | 0 of 0 | 0 + 0 | none | 25, 31 | 0, 0 |
| island | 0 / 0 / 0 / 0 | 0 | 6 (0) | 0 of 0 | 16 + 21 | 27 | 26, 29 | 0, 0 |
| line-trip | 0 / 0 / 0 / 0 | 0 | 0 (0) | 0 of 0 | 0 + 2 | 26 | 25, 28 | 0, 0 |
| lost-links | 0 / 0 / 0 / 0 | 0 | 63 (0) | 0 of 0 | 0 + 0 | none | 25, 30 | 0, 0 |
| replay | 0 / 0 / 0 / 0 | 0 | 174 (0) | 0 of 602 | 0 + 0 | 28 | 25, 28 | 0, 0 |
| replay-old-stamps | 0 / 0 / 0 / 0 | 0 | 158 (0) | 0 of 0 | 0 + 0 | none | 25, 29 | 0, 0 |
| scrambled | 0 / 0 / 0 / 0 | 0 | 63 (0.017) | 0.0083 of 646 | 0 + 0.0042 | 27 | 26, 31 | 0, 0 |
| shifted-clocks | 0 / 0 / 0 / 0 | 0 | 91 (1) | 0 of 710 | 0.013 + 0 | 31 | 29, 41 | 0, 0 |
| signature-flood | 0 / 0 / 0 / 0 | 0 | 0 (0) | 0 of 0 | 0 + 237 | none | 25, 28 | 0, 0 |
| silent-and-late | 0 / 0 / 0 / 0 | 0 | 531 (1) | 0 of 0 | 0 + 0 | none | 28, 35 | 0, 0 |
| smooth-bend | 0 / 0 / 0 / 0.95 | 0 | 228 (1) | 15 of 678 | 0 + 16 | 31 | 34, 90 | 0, 0 |
| storm | 0 / 0 / 0 / 0 | 0 | 153 (1.2) | 0.28 of 73 | 0 + 0.062 | 3028 | 27, 33 | 0, 0 |
| tap-moves | 0 / 0 / 0 / 0 | 0 | 0 (0) | 0 of 0 | 8 + 4.5 | 30 | 26, 32 | 0, 0 |
| treacherous-concentrator | 0 / 0 / 0 / 0 | 0 | 0 (0) | 0 of 0 | 0 + 1137 | 27 | 26, 29 | 0, 0 |
| unreported-trips | 0 / 0 / 0 / 0 | 0 | 0.025 (0) | 0 of 0 | 2 + 4 | 31 | 27, 36 | 0, 0 |

- cautious-bend keeps within the limits, so only the loose bound holds it.
- Four seconds of the storm end before its bend begins. Three runs of `build/age_bench --buses 3000 --subscribers 30 --scenario storm --seconds 20`, seeds 501 to 503, had no unusable timestamp in 3,600.
- A station is flagged when one of its two copies is refused, which is the large counts under the concentrators' and the signatures' scenarios.

## The acknowledged link

`bench/concentrator/ingest.py` gives these, with `--outage` and `--fault`. They are of release 0.2, and single runs of 1,100 to 1,700 buses, with every node and the simulator on one 32-core machine that other work kept busy.

| | |
|---|---|
| Backfill after all stations were cut off for 20 s | 2.7 times the live rate, with ages as in calm |
| Bytes that concentrators send for a 115-byte frame | 852; with field links 870 |
| Acknowledgement p99 while a store pauses, is throttled to 10 Mbit/s or loses 5% of its packets | 62 to 80 ms |
| The same for one of four to six concentrators | 85 to 289 ms in the 10 s in which its stations leave it, then 66 to 78 |

## An estimator's faults, in simulated time

`build/world_failover 8` measured an estimator's faults in release 0.2, in simulated time: 60 frames/s,
W = 20 ms, solves of 2 to 4 ms, the worst of 8 seeds over the 3 s after the fault. No timestamp is skipped. *Delayed* counts those more than 5 ms older than the worst before the fault.

| Fault | One site: worst age, ms | Delayed | Sites 8 ms apart: worst age, ms | Delayed |
|---|---|---|---|---|
| None; a slow disk; a stepped clock | 26 | 0 | 48 | 0 |
| Killed | 26 | 0 | 50 | 0 |
| Frozen; can't hear | 28 | 0 | 83 | 3 |
| Can't send | 28 | 0 | 108 | 6 |
| Pausing; throttled | 29 | 0 | 84 | 11 |
| Jobs take 20 to 400 ms; links lag by 10 to 300 ms | 29 | 0 | 85 | 20 |
| One slow core | 29 | 0 | 81 | 36 |
| A proposer and its twin are destroyed | 67 | 3 | 139 | 8 |
| Both are slow | 69 | 18 | 166 | 40 |

A twin that waits adds one solve to a takeover; `build/world_failover 8 14` shows that, with solves of up to 14 ms. Between sites a takeover costs two round trips. With only three replicas left, every decision needs all of them, so a stall of one adds its length to the age.

## The stores

The figures here and under compression are of release 0.2 or earlier. They are from a 32-core AMD EPYC guest, with every node on the one machine and disk, at 11,000 buses and 192,000 frames/s by two paths. Each is one run; the
last two shared the machine with other work.

| What | Result | Command in `build/` |
|---|---|---|
| One station's last 10 s as CSV | Median 13 ms (6 channels), 18 ms (26, signed); 70 ms the first time, with connecting | `archive_bench queries` |
| Binary export of 17 s, verified | 25 million values/s on 1 thread, 57 on 4, and 99 on 16 | the same |
| Two stores destroyed, until three copies again; 15 s of it is the wait | 51 s for an archive of 10 minutes (14.3 GB to copy), one run | `archive_bench queries --repair 10` |
| One store alone, at 240 frames/s for 5 s | 800,000 new frames/s, with answers p99 87 ms. Of 1,000,000 for 8 s, it refused 8%. | `archive_bench rate --seconds 5` |

The queries are timed in the library, under live load; a command also has to load the site first. Signed frames are chained, as the simulator and the agent send them; unchained ones cost a
signature check each. The exported span can lack a few percent of the frames due. It can begin 6 s after the simulator is started, which is the likely cause.

### A long archive

```sh
/usr/bin/python3 bench/archive/growth.py build/meridian /tmp/growth   # 10 GB
```

This gives five stores 30 days of windows, the last day with full-size indexes, and starts them all together. A cold start reads only
the catalogue, whose size doesn't depend on the indexes'. Two runs, both with a load average of 120 to 170 on 32 cores:

| | |
|---|---|
| A cold start, until they take writes; until they have caught up | 0.6 and 2.3 s; 3.7 and 14.3 s |
| One store's work for that | 1.4 and 2.7 s of processor time, 54 and 25 MB read |
| Its steady work, with 100 buses and the scrubber | 0.05 and 0.07 cores |
| The first start on a folder of release 0.1, which reads every index once | Writes after 24 s, caught up after 104 s (one run) |

### Long runs

```sh
/usr/bin/python3 bench/archive/long_run.py build/meridian /tmp/run --buses 11000   # 12 minutes, 36 GB
```

This runs `meridian demo` for 20 s and then `--seconds` (600), with one subscriber. Then, under the same load, it exports the whole
archive with every signature checked, and holds it against the simulator's record of acknowledgements. One slot a minute is compared
byte for byte. Each column is one run of `efc0c5d` on 32 cores, two of which did other work. A console was open in the first.

| | 11,000 buses | ACTIVSg10k |
|---|---|---|
| Frames a second | 192,000 | 174,540 |
| Timestamps, each with one record; skipped | 36,000; 0 | 36,000; 0 |
| Frames acknowledged, and each exported once | 117,809,486 | 107,214,149 |
| Export, million values/s | 79 | 49 |
| Age in ms at that one subscriber, median and p99.9: before the export; during it | 30, 52; 29, 45 | 28, 47; 32, 63 |
| A store's peak memory in the first and last minute, and at most, MB | 363, 363, 400 | 299, 321, 361 |
| The same for an estimator; gateway; concentrator, first and last | 638, 639; 186, 186; 44, 44 | 511, 513; 108, 117; 43, 44 |
| Estimates that `replay` confirmed | 78 of 78 | 66 of 66 |

The machine must have the cores to spare: with a load average of 165, the same run skipped 109 timestamps.

## Compression

`archive_bench queries` takes one window of 190 stations from the running full-size site, and checks that each block comes back exactly.

| Bytes for each frame | |
|---|---|
| As sent, with its proof | 119.7 |
| zstd, level 3 and 19 | 101.3 and 99.3 |
| **Stored**, with its path, delay and configuration | **65.7** |
| The least that any lossless code could leave | 58.7 |
| ... of that the phasors' noise, measured from the data; worked out from the sigmas of channels.csv | 47.3; 47.3 |
| ... the frequencies' noise, and signatures | 4.4 and 7.0 |

So the archive keeps 66% of what zstd's best level leaves, and no code could reach half (49.7): the noise alone is more.
Gaussian noise of size σ on a float whose last place is worth *u* has log₂(σ/*u* · √(2πe)) bits, about 19 of the 32 here. The simulator
draws it afresh for each value, so the bits add up, and a code that knew the true signal would still need them. A signature is 63 bytes
that only its key can predict. Devices that send 16-bit integers, or filter their noise, have another floor, which hasn't been measured.

An estimate adds 39 KB. With three copies that comes to about 3.8 TB a day for the site, and more when there are corrections.

## The solver

```
cmake --build build --target solver_bench
build/solver_bench 11000 --timestamps 100     # or a case file
```

Each timestamp has fresh noise and a different 5% of the stations absent. The contenders take turns, so each starts
with cold caches and sleeping helpers. The libraries get a pattern analysed once, a matrix already in the solver's
order, and assembly by plain index lists. The last column of the output is each one's largest distance from the complete
solve, in sigmas. The checked timestamp here does all its work at once, none of it while frames are still arriving.
Its clock stops when the state is ready; what it then remembers for later timestamps counts only as processor time.

Median milliseconds of release 0.2, whose checks took less time, over 150 timestamps, on a 32-core AMD EPYC guest with AVX-512, shared with other work (load average 30
to 44). Times there vary twofold between runs, so the ratios have their range over three runs. The largest grid is three
islands, and had one run of 20 timestamps.

| | ACTIVSg10k | case9241pegase | 11,000 generated | 82,000 generated |
|---|---|---|---|---|
| Assemble, factor and solve, one thread: CHOLMOD simplicial | 4.97 | 2.35 | 2.93 | 63.7 |
| KLU | 6.37 | 3.12 | 3.52 | 75.2 |
| Eigen | 4.43 | 2.26 | 2.72 | 51.0 |
| Meridian | 0.99 | 0.72 | 0.68 | 6.48 |
| Meridian's speed over the fastest library (target 3) | 3.8 to 4.5 | 3.2 to 3.8 | 3.8 to 4.0 | 7.9 |
| Complete solve, with observability, variances and residuals: 1 thread | 2.05 | 1.21 | 1.36 | 25.6 |
| 4 threads | 1.02 | 0.81 | 0.87 | 11.2 |
| 8 threads | 0.86 | 0.68 | 0.71 | 7.76 |
| Whole checked timestamp: 1 thread | 12.3 | 10.8 | 8.82 | 108 |
| 4 threads | 4.13 | 4.53 | 3.83 | 42.7 |
| 8 threads | 2.94 | 3.50 | 2.74 | 24.8 |
| Its speed over the fastest library's bare solve (target 1) | 1.03 to 1.51 | 0.59 to 0.65 | 0.95 to 1.04 | 2.06 |
| 8 threads, processor time (mean) | 24.1 | 28.5 | 22.7 | 203 |
| 8 threads, 300 stations forged | 6.92 | 7.56 | 6.02 | 46.8 |
| The same, slowest | 11.3 | 13.5 | 9.48 | 72.1 |
| The solver's analysis, once for each model | 120 | 54 | 84 | 896 |

With 300 stations forged at 11,000 buses (`--timestamps 3000 --only forged`), one run on the idle machine gave a p99 of 12.9 ms and a
p99.9 of 15.7, within the target of one frame interval, 16.7 ms. Beside other work the p99.9 was 18.5.
The journal says why case9241pegase misses its target.

## Fuzzing

These are the inputs of each target's latest run. Each ran for 10 minutes without a failure, on release 0.2 or earlier, except that `iec104` and `cgmes` ran for about 90 s on release 0.4. The runs shared a heavily loaded machine, so the targets that start a cluster or shake hands got through few inputs.

| Target | Inputs |
|---|---|
| `framing` | 38,208 |
| `datagram` | 1,250,866 |
| `mesh` | 30,745 |
| `node_messages` | 110,075 |
| `station_link` | 73,641 |
| `feed` | 173,231 |
| `messages` | 2,745,501 |
| `store` | 16,895 |
| `store_replies` | 99,348 |
| `change` | 1,913,014 |
| `subscription` | 16,673,837 |
| `gateway_feed` | 16,109 |
| `http` | 13,396 |
| `request` | 1,219,012 |
| `stream` | 1,532,795 |
| `device_session` | 715,901 |
| `device_server` | 509,982 |
| `iec104` | 980,923 |
| `csv` | 15,211 |
| `case` | 112,392 |
| `cgmes` | 17,805 |
| `model` | 364,098 |
| `places` | 152,662 |
| `readings_file` | 914,237 |
| `config` | 1,013,395 |
| `machines` | 374,489 |
| `credentials` | 16,616 |
| `scenario` | 2,288,609 |
| `block` | 511,875 |
| `disk_spool` | 27,114 |
