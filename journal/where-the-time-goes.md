# Where the time goes in the storm

## The problem

The storm's usable state age had a median of 62 to 82 ms and a p99.9 of 150 to 218, against targets of 38 and 48. Nobody had traced the tail. So every process can now [mark each step of each timestamp](../docs/develop/benchmarks.md#where-the-time-goes), with its threads' clocks.

All figures are `age_bench --scenario storm --phases` at full size: 11,000 buses, 54 nodes and 150 subscribers. They share one guest with 32 Xeon threads at 2.1 GHz, so "machines" below are processes, and the sites' disks are in memory. We borrowed no cluster. The guest's speed varied by a sixth from one run to the next, and far more when its host took processors away. Options were therefore switched every second within one run wherever that was possible.

## The limit

| Leg | Limit, ms | How it was counted |
|---|---|---|
| The last frame leaves | 18.8 | The simulated links |
| It is at the proposer | 0.3 | Two wake-ups and two crossings of the loopback, and the last tenth of a millisecond's frames |
| The check | 1.9 | The 160 million instructions of [release 0.5's check](cost-of-ending-causes.md), at 14 billion a second on each of six cores |
| Packing and agreement | 0.7 | 7 million instructions, and two crossings with 145 KB sealed and opened at 2 GB/s |
| Delivery | 1.2 | 1.9 MB sealed and sent by 16 threads, and one whole estimate decoded |
| **All** | **23** | Of which 4.1 is the system's |

The last three rows are estimates, and assume that nothing is serial.

## The first table

This is commit 8cb8684b with the marks, for 30 s with seed 11, on a quiet host. Its median was 45.3 ms, and its p99.9 was 75.3. One estimate of 1,800 was unusable, and none was taken over.

| Leg, ms | Median | p99 | Mean in the slowest 1% |
|---|---|---|---|
| The last frame leaves | 18.8 | 19.6 | 19.1 |
| The proposer has the frames | 3.6 | 8.7 | 7.0 |
| Proofs, and asking for the check | 0.5 | 0.9 | 0.6 |
| The solver is free | 0.0 | 17.4 | 2.3 |
| The check | 15.2 | 24.9 | 23.7 |
| Of that: channels, solve, test, grade | 0.8, 6.0, 1.3, 6.0 | 2.4, 10.9, 4.6, 11.7 | 1.7, 9.3, 2.4, 10.1 |
| Packing | 0.7 | 2.6 | 0.8 |
| The proposal | 0.2 | 6.9 | 5.8 |
| The last gateway's decision | 1.8 | 4.0 | 3.0 |
| The last gateway has sent | 0.9 | 1.6 | 1.2 |
| The last subscriber | 3.0 | 7.0 | 5.6 |
| **All** | **45.3** | **65.7** | **69.1** |

| Finished, ms after t | Median: half, 90%, last | p99: half, 90%, last |
|---|---|---|
| Concentrators have all frames | 19.2, 19.6, 19.9 | 20.9, 22.4, 22.9 |
| The proposer has read their batches | 20.5, 21.9, 22.7 | 24.3, 27.9, 28.7 |
| Estimators know the decision | 40.0, 40.2, 40.2 | 58.3, 59.2, 59.2 |
| Gateways know it | 41.0, 41.3, 41.3 | 59.9, 60.5, 60.5 |
| Subscribers have decoded it | 43.8, 44.9, 45.3 | 63.3, 65.1, 65.7 |

| Share of the threads' time, % | Computing | Sending | Disk | Waiting for a core | For others |
|---|---|---|---|---|---|
| A concentrator, all the time | 7 | 1 | 0 | 3 | 88 |
| The proposer, from the first of the last batches to the close | 94 | 3 | 0 | 0 | 3 |
| The check's team | 50 | 0 | 0 | 10 | 40 |
| The same in the slowest 1% | 37 | 0 | 0 | 17 | 47 |
| A gateway, from the proposal to the decision | 66 | 30 | 0 | 2 | 2 |
| A gateway, from there until it has sent | 41 | 58 | 0 | 0 | 0 |

Of the slowest 18 timestamps, nine were last for their check, and six because the proposer's own thread was reading a later timestamp as its twin. Two waited for a head start that was of no use, and one for the subscribers.

## The causes, and what each change gains by itself

### The solver's threads were preempted while nine cores idled

They had the lowest real-time priority, so that they could never starve their sources. But Linux gives a waking real-time thread its last core if a lower one runs there, and moves that one. A trace of the scheduler showed 5,400 such preemptions a second. Each costs a cache, and holds up the team.

| Priorities, switched each second | Check: median, p95, ms | The team's wait for cores, ms | The last frame leaves, p95 | Median age |
|---|---|---|---|---|
| As they were | 14.3, 17.9 | 6.2 | 18.9 | 43.7 |
| All alike | 11.8, 15.9 | 0.7 | 21.9 | 41.7 |
| Solves above all | 11.6, 15.2 | 0.0 | 18.9 | 41.2 |

With all alike, the simulated stations queued behind 40 concentrators, which makes the job easier. In a later run, solves that only rank with the stations and the estimators' own threads were as quick as solves above them: 8.3 ms against 8.4. We chose that.

**That first broke overload.** With half the cores, 4% of the timestamps were usable where 38% had been, as the solves starved the concentrators. So an estimator's solves now go back to last place while it is strained or most concentrators are 10 ms late, and for 2 s more.

That restores the old order under strain, **but not the old result**. `overload_bench half-cores --seed 79 --calm 6` then gave the figures below. The nodes need less than they did, so half of their need is a core fewer, and we have no run on equal cores. The solves may not have been the cause at all.

| | Cores, of those needed | Usable and on time | Unusable | Acknowledgements' p99, s |
|---|---|---|---|---|
| 8cb8684b | 5 of 9.1 | 59% | 3 | 13.2 |
| With solves that yield | 4 of 7.5 | 3% | 17 | 1.7 |

This concerns only sites on one machine. Elsewhere no thread is a real-time one.

### Timestamps closed with batches unread

Concentrators were done at 19.9 ms, but the proposer's thread was busy until after 22. It then took the latest close to have come, and gave up on three to eight concentrators whose batches lay in its sockets. In the storm's first five seconds that happened to half of the timestamps. Later the grace for genuine copies hid it, until a concentrator had used up its one grace a second. The one unusable estimate of the first table was such a case: all concentrators had finished by 19.8 ms, and it closed at 23.3 without one.

An estimator now gives up on a concentrator only once it has read all that had come by the latest close. The journal's earlier guess, that honest concentrators were late, was wrong for this case.

### The owned concentrator was given the grace

When it stalled, five timestamps waited the full 25 ms for its forgeries, and were the five slowest of their run at 62 to 64 ms. A concentrator that has a part in every disagreement, with at least two others, now gets no grace. In the seeded world that takes such a timestamp from over 45 ms to under 35. A second liar could use this to deny an honest concentrator its grace, which it could already use up.

### Head starts that began just before the close

With lab links, the last first copy comes under a millisecond before the close. A head start then costs the proposer's thread 0.75 ms for a copy and a recall, while it still has batches to read.

| Switched each second | From the last concentrator to the close: median, p95, ms | Median age |
|---|---|---|
| With the signed head start | 1.1, 2.6 | 35.8 |
| Without | 0.2, 1.4 | 35.0 |
| With it, and a third look at the sockets | 0.7, 1.3 | 34.9 |
| Without it, and with the third look | 0.1, 0.3 | 34.7 |

A whole head start that proved wrong ran to its end, if what had changed was a rival copy or the memory of the timestamp before. Those were 12 of the 18 slowest timestamps of one run, at 7 to 11 ms each. It is now stopped, and on a large grid none begins in the last 4 ms. That may cost calm's median about a millisecond, which we didn't time.

[The third look](../experiments/third-look) first seemed to gain 1.0 ms. Most of that was the head start's cost, moved into idle time. It takes a third of a core, so it was dropped.

### Being behind made each batch dearer

In one run of 60 s the host took eight of the 32 cores. It skipped 240 timestamps, in spells of some seconds with ages over 200 ms. The concentrators were then mostly done by 30 ms, but the estimators' own threads computed without a break, and took up to 200 ms to get round all 40. After each batch they went through every open timestamp, and the further behind they were, the more were open. Batches that are a timestamp late now share one such pass.

**That is unproven.** We found the loop by reading, have no profile of that state, and didn't meet such a host again.

## Wrong guesses

- We suspected the team's barriers. It already claims work, and waits only for threads that hold some. Its trouble was that those threads were preempted.
- Waking a thread takes 6 to 17 µs in the median, and is no cause. Nor are page faults, of which a check has about 20, or the disk, which no leg touches.
- Turns that queue behind each other, takeovers and waits for last words were in none of the slowest timestamps on a quiet host.
- Eight solver threads took 6.8 ms against 8.4, but in a run where everything was a sixth quicker. They took more processor time even so, and we kept six.

## The last table

This is commit 91e6f091, for 60 s with seed 11. It also has the changes to the check, the reading of frames and the delivery, which have their own entries. The host took 7 core-seconds in all. **The median was 34.8 ms, p99 was 45.8, and p99.9 was 115.3.** Nothing was skipped, unusable or taken over, and the nodes took 12.6 cores.

| Leg, ms | Limit | Median | p99 | Mean in the slowest 1% |
|---|---|---|---|---|
| The last frame leaves | 18.8 | 18.9 | 19.7 | 19.7 |
| The proposer has the frames | 0.3 | 1.3 | 5.7 | 24.7 |
| Proofs, asking, and the solver is free | | 0.5 | 1.0 | 1.3 |
| The check | 1.9 | 8.2 | 13.0 | 17.6 |
| Of that: channels, solve, test | | 0.4, 4.1, 0.5 | 0.6, 6.2, 1.5 | 0.8, 8.2, 2.1 |
| Survey, grade, publish | | 1.4, 0.9, 0.8 | 2.6, 1.6, 1.4 | 2.7, 1.8, 1.7 |
| Packing, the proposal, and the last gateway's decision | 0.7 | 0.7, 0.2, 1.2 | 1.1, 0.5, 2.2 | 1.2, 0.9, 2.8 |
| The last gateway has sent, and the last subscriber | 1.2 | 1.0, 2.4 | 2.1, 5.1 | 2.4, 6.9 |
| **All** | **23** | **34.8** | **45.8** | **77.4** |

| Finished, ms after t | Median: half, 90%, last | p99: half, 90%, last |
|---|---|---|
| Concentrators have all frames | 19.2, 19.6, 19.9 | 21.0, 22.4, 22.9 |
| The proposer has read their batches | 19.5, 20.0, 20.2 | 22.9, 24.8, 26.3 |
| Estimators know the decision | 30.6, 30.8, 30.8 | 40.0, 42.7, 42.7 |
| Gateways know it | 31.1, 31.2, 31.2 | 40.7, 41.0, 41.0 |
| Subscribers have decoded it | 33.5, 34.3, 34.8 | 43.8, 45.0, 45.8 |

| Share of the threads' time, % | Computing | Sending | Disk | Waiting for a core | For others |
|---|---|---|---|---|---|
| A concentrator, all the time | 7 | 1 | 0 | 5 | 87 |
| The proposer, from the first of the last batches to the close | 61 | 2 | 0 | 0 | 37 |
| The check's team | 87 | 0 | 0 | 0 | 13 |
| The same in the slowest 1% | 73 | 0 | 0 | 2 | 24 |
| A gateway, from the proposal to the decision | 67 | 33 | 0 | 0 | 0 |
| A gateway, from there until it has sent | 63 | 36 | 0 | 0 | 0 |

A helper that looks for work counts as computing. Of the slowest 36 timestamps, 24 were last for their frames, 11 for their check and one for the subscribers.

These are the other storms after the priorities changed, each with part of the changes.

| Seconds; seed | Median, p99.9, ms | Remarks |
|---|---|---|
| 30; 11 | 35.8, 58.4 | Options were switched. |
| 16; 11 | 32.5, 57.0 | Eight threads |
| 30; 12 | 34.8, 45.8 | Options were switched. |
| 22; 13 | 34.6, 63.1 | An estimator, a concentrator and a store were killed, and a gateway and an estimator frozen. The slowest waited for the owned concentrator. |
| 12; 11 | 36.5, 60.2 | Held to 24 cores, with no skip |
| 25; 15 | 38.1, 59.9 | A busy host |
| 60; 11 | 56.6, infinite | The host took eight cores: 240 skipped, and 19 unusable. |
| 15; 11 | 34.2, 49.5 | |
| 60; 11 | 34.2, infinite | Gateways took a preview's seals for a narrow link's backlog, and skipped 11 timestamps of subscribers that take one a second. That is fixed. Delivered, p99.9 was 122.5. |

## What stands in the way

**The median meets its target of 38 ms, and p99.9 misses its 48.** The system's own share of the median is 16 ms, or four times its limit, and half of that is the check.

The last table's p99.9 comes from two spells of a quarter of a second, with 28 timestamps over 48 ms. Without those two half-seconds, the worst timestamp took 49.7 ms and the fourth worst 48.2. The other run of 60 s had three such spells, 14 to 17 s apart.

In a spell, the same work takes two to three times the processor time in every process at once. The concentrators took 130 to 160 ms a timestamp in place of 55, and a check of one solve up to 130 in place of 44. They then queue for cores, and the concentrators finish last, as they rank lowest. **We don't know what begins a spell.** They keep no step with the stores' windows of 512 timestamps, and page faults rise only after they begin. The host may be the cause, or something in the guest that recurs, such as the unmapping of memory. A profile of the whole machine for 60 s, read beside `--marks`, should tell.

One estimate of a calm run on a busy host was unusable, for lack of 466 channels that counted as on time. The simulator stamps a batch of frames before the call that sends them, and its threads had stalled then. We took that for the cause without proof, and left the judge as it is.

`world_failover 3 40` now skips 4 timestamps with two slow estimators at sites 8 ms apart, where it skipped 23. Nothing here was aimed at that, and we didn't find which change did it.

## Beside release 0.5

On a quiet AMD EPYC guest, commit 2a083274 had storms of 60 s with medians of 36.2, 36.9 and 35.8 ms, and p99.9 of 45.9, 51.1 and 43.0. Those were the fresh seeds 54 to 56. At 28c452bc, seeds 51 to 53 had given 43, 41 and 39, and 56, 51 and 47. The host was busier then, and release 0.5 was slower in those runs too, so not all of that gain is the code's. We took no new table of phases. [The estimators' work](the-estimators-work.md) has the profile that stands in the way: no function outside the solver is over 2.3% of a check, and each timestamp of the storm needs a second whole check.
