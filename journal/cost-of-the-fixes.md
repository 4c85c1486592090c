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

**Release 0.3 doesn't keep up with the storm on this one machine, where 0.2 did.** Each release kept 28 to 29 of the 32 cores busy. No run broke a promise that the benchmark checks. The cause wasn't traced, beyond the [longer solves](#what-release-03s-fixes-cost).

| | `make bench`, 60 s, at `bf9ec937` | The same code, two runs of `--seconds 20 --seed 1` | Release 0.2 (`10f388f`), two such runs |
|---|---|---|---|
| Usable state age, median | 205 | 243, 128 | 45, 46 |
| p99 | infinite | infinite, infinite | 66, 80 |
| Skipped | 481 of 3,600 | 366, 163 of 1,200 | 0, 0 |
| Unusable | 616 | 185, 129 | 0, 2 |
| Acknowledgement, p99 | 2,226 | 1,867, 2,382 | 209, 219 |
| Cores of all nodes | 20.1 | 19.3, 20.7 | 19.7, 20.2 |

The releases ran one after the other, and not alternately. Release 0.3 wasn't benchmarked in calm, or on separate machines.

## What release 0.3's fixes cost

| In | Cost |
|---|---|
| Statuses | 40 to 60% of the `anchored` buses lose their anchor, and most of those become `checked`. The median bound grows from about 0.010 to 0.014 pu. Loose bounds are 1.3 to 2.6 times as wide at the median, and many more are 1 pu or more. A bus that signed stations see only through a current has no anchor while that current steps, nor in a replica's first estimate. More flows are `unchecked`. |
| Values | Buses behind a line in doubt have none: until its flow is back, for up to 2 s after a step of 1 pu in an injection, or for a few frames when a spur's load steps. An angle has none while a cell between its buses is skipped. A line that reads as nothing and is in doubt at a change of model can stay so until it carries a flow or is switched. A reclosed line with no meter is doubted now and then while a current beside it is out. |
| Usable estimates | More buses are `contested` for 100 ms after a link fails. Up to six times as many honest channels are flagged at the fringe of a bend. Both make more estimates unusable, above all on a small grid. |
| Sensitivity | A station at the default sigmas must be about 1.3° off to be named. |
| Processor time | One 32-core machine no longer keeps up with the storm at 11,000 buses. Solving and checking a timestamp takes about 60% longer. Every cell rebuilds its solver at every change. `trend` takes 50 µs for each frame that isn't chained. |
| Starting | A new site or cell waits 4 s for its first estimate. Estimators that start together wait for a concentrator, and publish nothing while nearly all stations contradict their time. If two machines start empty while a third is down, nodes that start wait for it. A store that has started answers no reader for up to 3 s. A site with no prompt stations waits while most of its machines' clocks are half a second behind the estimators'. |
| Commands | `completeness` waits 2 s longer for a frozen store. `hold` takes 3.3 s longer, `key rotate` 3 s, and `credential retire` 2 s for each concentrator that it drains. A change of the model, roster or keys takes up to a second longer, and is refused while most stores can't write. `roster remove` waits until a store's blocks are copied, and it and `restart` up to five minutes for a concentrator's unsaved frames of plain devices. `key retire` first asks every node for the time. More models are refused until a switch on a doubtful circuit is released. |
| Retention | Nothing is deleted by a store that is out of touch, while three stores are down, or after all have restarted until all are up. A shorter `retention_s` acts once all but two stores have it. A station whose clock is behind can make the archive up to twice as long. |
| Reads | After a loss, reads of its span are incomplete and `doctor` fails until retention has passed it. History is marked as unknown for about 19 s around each time that most estimators are killed together. |
| Disks | An estimator takes up to 16 GB while the stores are down. A store syncs a small file every second and another every 2 s, and may pass its cap by four windows. An agent keeps a second copy of about two minutes of its device's stream, and so does a concentrator for each plain device, with a sync every 10 s for each that pushes. A spooled frame takes 38 bytes more. |
| Memory | A concentrator keeps 10 s of frames, up to 8 MB of early ones, and several times 128 MB for a large PDC whose frames are held. An estimator takes tens of megabytes for each switching of a burst. A gateway can run twice as many downloads. A decoded estimate takes 8 bytes more a bus, and an agent as much for each waiting frame. |
| Marks | More good frames are marked where a change of configuration can't be placed. If a device's configuration changes while one of its concentrators is down, the last frames that this one read can be marked as conflicts. Of a device with 1,000 frames a second or more, a frame that 0.2 filed at the timestamp after it reads as undecodable, where it put that timestamp in conflict. |
| Links | A station's list of concentrators grows by one each time that `roster add` moves one of its paths. An agent's frame takes 17 bytes more. A station whose live frames are late may backfill at a quarter of its best rate. Corrections come later on a thin link. Each version that lacks a station takes four more small messages. |
| HTTP | One credential runs two queries of a kind at a time, where it ran four. Each change or archive read takes one more connection from the gateway, and gets 503 if that reaches no node. A burst of over about 700 connections loses some. |
| Clocks | A true step of all clocks, as at a leap second, is followed up to a second later. |
