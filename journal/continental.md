# Continental size

The aim was 82,000 buses at 60 frames/s with an age of 100 ms. It is not met. Release 0.1 solved the grid whole and delivered [a part](release-0.1-figures.md#continental-size); the sections up to "What is left to try" are about that. The last is about [cells](cells.md).

## Measuring it

We first ran the whole site on one 32-core machine at 5 and 10 frames/s, reasoning that one timestamp costs the same at any rate. That failed three times: the simulator ran out of open files, 298 concentrators took 10 to 15 cores with almost no frames, and even with 40 the stations' 48,000 handshakes never finished. So `feed_bench` stands in for both, and only replicas and gateways are real.

That reasoning was wrong in another way too. At 12 frames/s on one machine, with 20 subscribers, the median age came down from 191 ms (of all that were delivered, with 150 subscribers and 17 of 180 skipped) to 84. That said nothing of the collapse below, which needs the full rate.

## The first obstacles

| Symptom | Cause | Change |
|---|---|---|
| Replicas lost their links to concentrators thousands of times a minute | Each of 48,000 decoders scanned every breaker of the model: a quarter of a replica's time. The stall dropped links, and each new link sent its configurations again. | The model lists breakers by station |
| 27 new rounds of agreement a second, for 12 timestamps | Retries came after a few round trips, and gateways fetched after 3 ms. A dozen copies of 1 MB take longer, and each retry or fetch adds more. | Those timeouts grow with the estimate. There was then about one a second, though with 40 feeds in place of 298 and on a quieter machine. |
| By count, 12,000 messages a second into each store | Every concentrator writes to all 30 stores at each tick | A site with many shards ticks up to three times less often. Not timed. |
| By reading, a replica that was behind fell further behind | Every 2 ms of overtime it scanned every station of every feed | It stops once the answer is known. Not timed alone. |

## Signatures

We measured 330 ms of processor time for a timestamp's signatures, and concluded that replicas need 16 cores. Half of that was the benchmark's fault. Two processes played a station's two paths, each with its own chain of links, so the copies had different proofs and both were checked. The sign was there all along: 138 µs a signature, against 48 to 75 everywhere else.

We expected some library to be twice as fast as libsodium. [None was](../experiments/ed25519-libraries). These are the quickest of 300 rounds, in the better of two runs on a busy machine:

| libsodium 1.0.18 | libsodium 1.0.22 | BoringSSL | wolfSSL 5.5.4 | libdecaf 1.0.2 | Nettle 3.8.1 |
|---|---|---|---|---|---|
| 41 µs | 46 | 45 | 46 | 46 | 80 |

OpenSSL 3.0 took 91 in a like test. Tables for each known key, or checking in batches, should do better, but we would have had to write the verification ourselves. A MAC beside each signature would remove the cost, but a frame whose signature fails could then be used.

Signature threads idled while the node's thread read its sockets, as each got its next job from it. Jobs now wait at the threads. That was not timed alone.

## Intake

A replica's thread took about 85 ms for a timestamp's 48,000 frames. Its profile was flat, and we wrote that no tuning would help. But the decoders' prefetches were not in the program: GCC takes a function that only prefetches for one with no effect, and drops the calls. An empty `asm volatile` keeps them. A throwaway program fed one timestamp to the intake with cold caches, 25 times, on a busy machine:

| Processor time, ms | Least | Median |
|---|---|---|
| As it was | 28.3 | 35.0 |
| Prefetching in four passes, for the places written too | 14.0 | 17.5 |

In another pair of runs, huge pages for every allocation gained nothing clear.

Most of the rest is per message, at 10 to 25 µs each. So a backup now gets one batch a timestamp from each concentrator in place of about six, a proposer with 298 links gets three, and links that carry messages aren't pinged. At 11,000 buses, in three pairs of 8-s runs on a busy machine, these changes took the replicas from 4.4 to 4.8 cores down to 4.2 to 4.3. The median ages were 38 to 43 ms before and 37 to 44 after.

## Overload

A replica that is late with one turn is later with the next, until all miss the deadline. So a replica with heavy turns leaves unread the timestamps that it can't deliver. In the seeded simulation, of 120 timestamps:

| A job takes up to, ms | 80 | 100 | 120 | 140 | 170 |
|---|---|---|---|---|---|
| Decided within 250 ms, reading every timestamp | 78 | 75 | 7 | 0 | 0 |
| Giving some up | 120 | 108 | 82 | 66 | 13 |

A first version did that whenever a replica itself was slow. It now needs the others to be slow too, as otherwise they stand in.

We thought that this would do. On separate machines the site still collapsed within seconds of its start, and stayed so, even when concentrators joined over 16 s. The logs showed two loops:

- A replica that stalls is unheard, so the others ask for its turns, and for 300 ms of resends, and stall too. Each took in 2.3 to 2.9 Gbit/s, and up to a third of the frames came too late to open a slot.
- A link that is silent for a second is dropped. Each new link had its 160 decoders built again, which stalled the replica and dropped more links.

Configurations now outlast a link, and a very large site's replicas ration their turns. The price is that no third replica steps in, and that one with two turns to propose is nobody's backup.

## On separate machines

82,000 buses at 60 frames/s, 100 subscribers, 6 s each, one run each. The runs differ in more than one way, the slowest replica was benched in some, and the means of agreement include late versions, so only large gaps mean anything.

| Priorities | Sockets read | Solver threads | Other | Records delivered | Means: frames in and checked | Solve | Agreement |
|---|---|---|---|---|---|---|---|
| Off | Side by side | 7 | No rationing, BBR; 8 s | Every timestamp skipped | 122 | 64 | 968 |
| All real-time | Side by side | 7 | | 0% | 91 | 41 | 1,984 |
| Off | Side by side | 7 | | 61% | 62 | 40 | 128 |
| Off | Side by side | 6 | MACs | 59% | 43 | 39 | 307 |
| Off | Side by side | 4 | | 72% | 65 | 40 | 116 |
| Off | In turn | 4 | | 92% | 65 | 39 | 81 |
| Off | Side by side | 6 | No backup | 99.8% | 57 | 29 | 59 |
| Off | Side by side | 6 | No backup, 4 gateways | 99.9% | 57 | 30 | 58 |
| Node's thread only (chosen) | In turn | 5 | | 69% | 62 | 40 | 125 |
| Node's thread only | In turn | 5 | No backup | 60% | 63 | 39 | 118 |

- Real-time signature and solver threads on seven of eight cores were the worst, most likely by starving the tunnel. Such a site now runs them as ordinary threads. No priorities at all may be better still; these runs don't settle it.
- [Reading sockets side by side](../experiments/parallel-reads) was to be the main cure, and gained nothing. The cores that it needs are checking signatures then.
- MACs save 20 ms before the solve, and agreement then took longer, with more corrections to send.
- [Sending the backup nothing](../experiments/no-backup-frames) gave the two best runs, and one no better than the rest. Even the best had a median age of 198 ms, and skipped 22 of 360 timestamps for some subscriber. It stays out, because a proposer's death would then lose the timestamps under way.

## What is left to try

| Design | Would remove | Leaves |
|---|---|---|
| Gateways that relay to further gateways | The proposer's copy for each gateway, and so the limit on their number. This comes first. | A crossing more |
| Digests for second copies | Up to half of the frames' bytes | Every message. A lost first copy would cost a round trip. |
| Replicas of 16 cores, on a network without tunnels | Most of the wait for signatures | The machines that we could get had 8 |
| More than five replicas taking turns | The overlap of one turn with the next | The 114 ms that a decision took even at 12 frames/s |
| A site for each unsynchronised grid | 35%: the grids are 65, 25 and 10% of the buses | A largest grid of 53,000 buses |

## Cells on 169 machines

We went straight from three cells at 11,000 buses to 17 at 82,000, with everything real, and nothing was delivered. A run at 30,000 buses first would have found the gateways' fault for a tenth of the cost.

The floor had a median of 46 ms and a p99.9 of 145, and the first subscriber of each timestamp had it by 30. Subscribers of one cell were hardly better off than those of the whole grid (136), so the tail is the last hop's or the
machines', and not the wait for 17 cells. We had expected the opposite. We haven't compared ways to shorten that hop.

| Role | Machines, cores | At 60 frames/s: busy cores, Meridian's own | Mbit/s each: in, out | At 30: busy, own | In, out | Largest process, MB, at 60 |
|---|---|---|---|---|---|---|
| Concentrator | 50, 300 | 159, 67 | 87, 539 | 120, 42 | 53, 200 | 102 |
| Estimator | 43, 344 | 211, 132 | 406, 84 | 161, 94 | 177, 154 | 826 |
| Store | 30, 90 | 54, 29 | 246, 8 | 39, 18 | 126, 7 | 514 |
| Gateway | 12, 96 | No record | | 45, 25 | 334, 765 | 1,062 (at 30) |
| Stations | 24, 144 | 109, 69 | 129, 171 | 64, 26 | 54, 97 | 1,273 |
| Subscribers | 10, 80 | 30, 17 | 820, 5 | 28, 15 | 899, 5 | 2,051 |

- **Gateways.** Each one's own thread was at 0.96 of a core, encoding names for new subscribers, who gave up waiting and dialled again. The handshakes took another 0.8. [The fix](failover.md) was measured at 30,000 buses only.
- **Replicas.** With two on a machine, their own threads took 0.82 of a core each at 60 frames/s, and they lost their majorities. A replica in a like state at 11,000 buses was reading frames ahead of votes, and now reads less of each link in a turn.
- **Frames.** The stations' machines were 76% busy and sent late, and acknowledgements took seconds, so resends added to the load. We don't know how much of that is the rig. Halving the rate didn't cure it.



## 30,000 buses

Six cells, 8,727 stations, 110 concentrators at five to a machine, two replicas to a machine, 5 gateways and 360 subscribers; one run of 12 s each.

| Stations to a machine | W, ms | Skipped of 720 | Absent at the close, of a cell's 1,850 | Frames in, ms after W | First and last subscriber's median, ms |
|---|---|---|---|---|---|
| 873 | 80, by mistake | 11 | 160 to 220 | 6 to 13 | 98, 142 |
| 513 | 20 | 0 | 12 to 27 | 9 to 14 | 39, 80 |

- Three of ten stations' machines couldn't get 105,000 packets a second through their tunnels, and had 50,000 frames unanswered each. The run at 82,000 buses had 1,000 stations to a machine, which is the likely cause of its late frames.
- In the second run 68% of the estimates were unusable, for frames from no one machine. At 11,000 buses frames are in 2 ms after W. Here each concentrators' machine sent 262 Mbit/s against 151, to 3.4 cells for each concentrator.
- One subscribers' machine lost much of its time to its host. The other five had medians of 63 to 66 ms.
- A gateway's own thread took 0.70 of a core, with a correction for nearly every cell and timestamp. That grows with the cells, so at 17 we expect it to be full. We didn't run 82,000 again.

## One cell or four

11,000 buses on the same machines, one run of 12 s each, leaving out that subscribers' machine:

| | First subscriber's median, ms | Each subscribers' machine's last: medians | p99 | Estimators' machines; cores used |
|---|---|---|---|---|
| One cell | 32.5 | 34.6 to 35.8 | 44 to 46 | 5; 7.3 |
| Four | 28.6 | 35.0 to 36.3 | 42 to 44 | 15; 13.7 |

A small cell is solved 4 ms sooner, and a subscriber of the whole grid waits for the slowest of four and joins them. One cell stays the default at this size.

## A kit for separate machines

Each run above was put together by hand, and sized by cores. `bench/scale/kit.py` sizes by packets and bytes, and that changed the picture: 82,000 buses need 232 machines, where a count of packets alone had said 123. The subscribers take 7 Gbit/s, and the concentrators send 15.

Grading had to change too. One judge would need five cores at that size, and the stations' records are gigabytes, too much to collect. So up to twenty subscribers' machines take turns with the timestamps, each stations' machine deals its departures out to them, and it compares its own acknowledgements with the archive. Only tables leave the machines.

In a rehearsal with 3,000 buses on 29 network namespaces, every role's packets and bytes were under the plan's, except the gateways', which were up to 15% over. On 37 real machines the subscribers took [far more](gateways-by-group.md#full-links), and a station 65 packets a second where the plan had 55.

## The question for three cells on separate machines

On one 32-core machine, three whole cells of the 82,000-bus site took 20.5 cores beside the simulator's 6. Estimates were full only 43 s after the start, and then had a median age of 43 ms and a p99 of 215, while the stations sent up to 137 ms late.
That machine can't say whether the tail and the slow start are the design's or its own. The smallest cluster that can is three cells within the limits of packets and bytes: 37 machines with 154 cores.

## The question for a second run of three cells

The first run's gateways sent 732 Mbit/s a machine, where the plan allowed 220, and its stations' machines passed their limit of packets. So it measured the tunnels. With room for those bytes, does the site skip nothing, and do the bytes fall, as they would if
full links had caused them? Loopback has no such limits. The run also allows 7 ms for the hop, as most of the first one's unusable estimates would have been usable with 5 ms more.

It skipped nothing, and the subscribers took at most 1,560 Mbit/s in all, where they had taken about 2,700. So full links seem to cause more bytes, probably as subscribers turn to their standbys. The longer hop didn't cure the unusable estimates, but one machine's frames account for most of them,
and the clocks, which had had only a minute to settle, were up to 4.9 ms off. The last subscriber's median and p99.9 were 51 and 87 ms, and 580 of 1,800 estimates were unusable as sent. The first run had skipped 1,638 of 2,400. The two runs cost 26 core-hours.

## From 11,000 to 30,000 buses, before groups

On the same virtual AMD EPYC machines, in calm, with lab links; one run of 12 s each at `fdb7723`. None skipped a timestamp or broke a promise about an estimate's content. Ages are in ms.

| | 11,000 buses, one cell | 11,000, four cells | 30,000, six cells |
|---|---|---|---|
| Subscribers | 150 | 150 | 360 |
| Median age at the first subscriber | 32.5 | 28.6 | 39.0 |
| At the last: median, p99 | 47, 88 | 43, 109 | 80, 166 |
| The same on the worst of five subscribers' machines, leaving out a sixth that its host starved | 36, 46 | 36, 44 | 66, 125 |
| Unusable [as sent](../docs/develop/benchmarks.md#grading-on-separate-machines), of 720 | 9 | 9 | **488** |
| A concentrator: cores, MB, Mbit/s out | 0.13, 45, 38 | 0.16, 46, 51 | 0.16, 60, 52 |
| A replica: cores, MB, Mbit/s in | 1.5, 525, 207 | 0.7, 247, 78 | 1.1, 441, 139 |
| A store: cores, MB, Mbit/s in | 0.5, 193, 135 | 0.5, 178, 134 | 0.7, 418, 193 |
| A gateway: cores, MB, Mbit/s in | 0.35, 109, 83 | 0.6, 145, 86 | 1.1, 378, 249 |

At 30,000 buses a cell hears 47 to 82 concentrators. With five of those to a machine, their frames reached the replicas 9 to 14 ms after W; with two, at 11,000, that is not seen. The floor's probe delivered nothing at that size.

## Whose fault the unusable estimates were

In the second run of three cells, 453 of the 580 unusable estimates lacked frames of one stations' machine, whose host had taken 0.43 of a core from it. The frames had left 3 to 19 ms after t, for four machines of concentrators, and those passed on
other machines' frames of the same timestamps. So they waited on their way out of that machine. `hop_ms = 7` couldn't help: a concentrator says at t + W that a timestamp is complete, and the slowest lab link leaves only 1 ms for the real network.

The definition counts frames that have *reached* a concentrator. So the kit now sends a probe every 2 ms along each way, and grades each estimate as sent and as arrived. It also plays at most 500 stations on a machine, and takes the time
from an idle machine, where it had used a store's.

**The question for a third run of three cells** (about 50 machines): with clocks that agree, are the estimates usable as arrived, in calm and in the storm while a machine of each role fails? And do the nodes' raised priorities delay the machines' own
network, which here is partly an ordinary process? One machine has neither separate clocks nor that network.

Nothing was skipped or lost, and clocks were within 0.6 ms. A probe took 2 ms in the median and 9 at p99 (26 in the storm). As sent, 273 of 1,800 calm estimates were unusable, and as arrived 93. With every program at niceness 19 those were 199 and 63,
at the same ages, which one run can't tell from chance. Most of the rest would be usable if their frames took 1 or 2 ms more, which is the gap between probes. So the kit now also grades by the probe *behind* each frame. The truth lies between the two grades,
and an estimate that fails the second is surely Meridian's fault, or its machine's. The run cost 24 core-hours.

**The question for 30,000 buses** (about 105 machines): groups, their gateways and relays first appear at this size. Does it deliver every timestamp in calm, and in the storm while a machine of each role fails? And when one of three zones is lost, does a
subscriber miss more than 15? Its nodes and stations need about 80 cores, so one machine can't say. The same machines serve for one zone and then for three.

In one zone nothing was skipped or lost. The first subscriber had each estimate after 42 ms in calm and 50 in the storm, but the last only after 76 and 110. Subscribers had deserted the relays, which are a hop later: those sent 11 to 81 Mbit/s, and the
five direct gateways of the whole grid up to 413. Two of the 15 estimators' machines lost 3 and 4 of their 8 cores to their hosts, and the other replicas took their turns.

With the middle zone frozen for 20 s and then restarted, a subscriber skipped 74 timestamps on average, over half of them after the zone's return. The two direct gateways that were left sent 626 and 648 Mbit/s, and the stores took up to 486. That went back to
one machine. In the seeded simulation, with zones 30 ms apart and solves of up to 26 ms, the same fault skips at most two timestamps, and none at the return. So the protocol has the time, and the machines lacked the bytes. The cluster cost 78 core-hours.

**The question for a second loss of a zone**, on the same plan of 101 machines: subscribers now ration their second copies and return to their relays. Does that even out the gateways' bytes, and bring the skips under 15? At 82,000 buses a direct gateway has room
for only one or two whole feeds, so this must be known first. Loopback has no such limit on each machine, and no distance.

Second copies fell to 2 to 5% of the bytes, and the relays kept their subscribers. Skipped timestamps fell from 739 to 325, and the worst subscriber had 261, so it is still a miss, and bytes were not the whole cause. Most skips came in two bursts, of 2 s at the loss and
4 s at the return. In those, up to two thirds of all frames *left the stations* late: a simulator's thread is half busy with 240 stations, and then has all their redialling and resending too. When that many fall silent, a solve waits up to 100 ms for the
estimates before it, which with a round trip of 60 ms is probably what passes the deadline. The run cost 36 core-hours. Stations' machines now get three threads on four cores.

**The question for 82,000 buses** (283 machines, the fewest that the plan's limits allow): in one zone, 30,000 buses skipped nothing. Do 17 cells reach 1,000 subscribers for two minutes of calm, and two of the storm with a machine of each role killed? And at what age and cost?

They do, for subscribers of one cell, who skipped nothing. The first subscriber had each estimate after 35 ms in calm and 39 in the storm, and never later than 45. With three threads the stations sent 0.04% of their frames late, where at 30,000 buses it had been 3%,
and only 4% of the estimates were unusable as sent, where it had been 59%. So that had probably been the rig. Subscribers of the whole grid skipped 376 of 7,200 timestamps in calm and 4,688 in the storm. Each of their 25 gateways took in 333 to 390 Mbit/s in calm, twice a whole feed,
presumably as nearly every timestamp is corrected. The plan had counted only what they send. One judge's grading was cut off, and its 339 calm timestamps are ungraded. The cluster cost 335 core-hours, of which 92 went on starting it and copying the kit.

**The question for a third loss of a zone**: was the second one's miss the simulators' too? The site and its machines are the same, and each stations' machine has five threads on six cores.

Half of it was. Late frames fell from 4.2% to 0.9%, skipped timestamps to 149, and the worst subscriber's to 131. About 85 of those came in the first 2 s after the loss, while ages stood near 212 ms, and 40 at the return. The seeded simulation also shows ages of
190 to 225 ms for over a second, but just makes the deadline. We suspect that the wait for a thin timestamp leaves too little for a real solve and delivery, and haven't traced it. The run cost 42 core-hours.

**The question for 11,000 buses on 20 stations' machines** (62 machines): what are the age and the usable share on separate machines, beside three floors, in calm and in the storm while an estimator's machine fails? It is also the rehearsal and the yardstick for the next run, with the same nodes'
machines, and gives the concentrators' cost with and without shared packets.

**The question for 950 stations' machines**: do that many separate clocks and links change the age, or the number of usable estimates? And is every acknowledged frame in the archive? No smaller cluster has them.

With 20, the last subscriber's median was 44.5 ms in calm and 50.4 in the storm, over floors of 37.5, 32.2 and 31.2. Shared packets took the concentrators from 3.9 cores to 3.2, and the median to 40.6, in one run of 20 s. One machine's clock went unset for five minutes,
probably because chronyd's `maxdelayquant`, which we had added to keep queues out of the time, refused all its answers. Without it, all of 992 clocks were within 2.5 ms, but their median error was 0.4 ms in place of 0.1.

With 950, the median was 50.6 ms, and p99.9 was 85 where it had been 121. Nothing was skipped, and each of the 10,944,000 acknowledged frames was in the archive once. As sent, 65 estimates were unusable where 9 had been. None of those lacked frames from one machine
alone, and 64 are usable if frames take 5 ms. We put that down to the clocks and the tunnels, but sent no probes that could show it. So separate stations don't change the age, and do need a W with a few milliseconds to spare. There was no calm run: starting the machines and
copying the kit took 250 of the 343 core-hours. The rehearsal took 33.

[The manual](../docs/scale.md) has all the figures. What is left, in order: gateways of the whole grid at 82,000 buses, the first two seconds after a distant zone's loss, and the cores.

## With stripes

Subscribers of the whole grid now take [stripes](stripes.md), so the plan has no relays, and 40 gateways' machines in place of 61. The floor's probe takes stripes too, which can only lower it.

**The question for 11,000 buses** (39 machines): on separate machines, what is the storm's usable state age with this release's checks and [fewer writes](fewer-writes.md), beside the floor? Does a quiet standby still keep the age within 15 ms while a gateway's machine fails? One machine has no real crossings, and its subscribers compete with the solver.

**The question for 30,000 buses** (92 machines): do stripes deliver every timestamp when each gateway has a link of its own, in the storm while a machine of each role fails? Do the groups' gateways share the bytes evenly? Loopback has no limit for each machine. This also rehearses the next size at a third of its cost.

**The question for 82,000 buses** (249 machines), to be asked only if that run skips nothing: do 1,000 subscribers get every timestamp in calm and in the storm, where those of the whole grid lost 5% and 65%? Its nodes need 150 cores, so one machine can't say.

The run at 30,000 buses skipped, in its estimators, so 82,000 wasn't run in full. **A smaller question for 82,000 buses** (98 machines): with recorded decisions in place of the stations and the solving, do 40 gateways give 1,000 subscribers every timestamp of the storm, while a gateway's machine fails? That is the part which failed in the last release, and it needs 7 Gbit/s over separate links.

**The question for 30,000 buses with twice the room** (about 130 machines): the estimators and concentrators passed their machines' 300 Mbit/s, and so did release 0.5's. With one estimator on each machine, and half as many concentrators, does the storm skip nothing? That tells a plan that is too tight from a fault that no size cures.

## What those runs showed

The hosts took about 15% of the machines' cores in the large runs, and 8% and 5% at 11,000 buses. The floors were correspondingly higher than before: 44 ms at 11,000 buses where it had been 32. No run is a clean comparison with an earlier release's figures. [The past runs](past-runs-at-scale.md#release-06-before-requests-by-the-slot) have the ages. All the clusters together cost 243 core-hours, of which 31 went on one that never got its kit.

### 30,000 buses

Each row is one storm with a machine of each role killed. The middle three ran on the same machines, one after another.

| | Machines | Skipped for anyone | Mbit/s into an estimator, on average | Cores taken from its machine |
|---|---|---|---|---|
| `2c0c9838` | 92 | 2,266 of 3,600 | 273 | 1.1 of 8 |
| `91e6f091` with [a rest for stand-ins](../experiments/rest-for-stand-ins) | 92 | 1,326 of 1,800 | 332 | 1.9 |
| `91e6f091` | 92 | 1,315 of 1,800 | 299 | 1.8 |
| Release 0.5, with no subscribers | 92 | See below | 210 | 1.8 |
| `91e6f091`, one estimator on each machine | 129 | 171 of 3,600 | 189 | 1.2 |

On 92 machines the estimators skipped, and the gateways didn't add much: second copies were 6% of the bytes. An estimator is due about 130 Mbit/s. The concentrators' machines sent up to 800 where 300 pass without delay, and a probe to them took 0.4 to 1.3 s at p99. So lateness adds bytes, and the bytes add lateness. Under release 0.5, a gateway of the whole grid counted about 1,700 skipped cells from its start, and under `91e6f091` about 2,900. The fault is therefore older than this release, and may have grown. The subscribers' program stopped on release 0.5's estimates, so that run had less load.

We guessed that the third to fifth replicas ask for the frames, since their rest holds only where solves take over 8 ms, and solves have become quicker. With the rest always on, the bytes didn't fall, so that guess was wrong. Demotions, which were logged 208 times in the first run, and the resending of late frames are the next suspects. **Nothing counts a feed's bytes by their cause, and that is the next step.** The stores' hedged writes also took their machines to 440 and 560 Mbit/s.

With more room the estimators skipped almost nothing, but the subscribers did, 30 timestamps at most for any one. Many estimates lacked frames that the probes say had arrived. We didn't trace either.

Every acknowledged frame was looked for, and found, in the first, third and fifth runs. The second's search was cut short by the next run, and release 0.5's wasn't made.

### 82,000 buses, on recorded decisions

[The stand-ins](../experiments/recorded-decisions-on-machines) corrected every estimate. The gateways sent the subscribers 8.5 Gbit/s, of which second copies were 1.6%, and took 20.5 cores. The busiest thread took 0.52, and a gateway of the whole grid took in 210 Mbit/s where it had taken 333 to 503. Ten of the groups' 36 gateways still sent over 300 Mbit/s, and one sent 603.

It is still a miss. On 25 of the 27 subscribers' machines, the last subscriber's median age was 56 to 150 ms, and 25 to 225 of 3,600 timestamps were skipped for someone. Nine tenths of those skips came in the last 20 s, after the killed gateway's restart, and in the same span the stand-ins logged standstills. We can't tell which was the cause. On the other two machines a subscribers' thread was nearly full, and skipped almost everything.

**The limit has moved to the subscriber's own thread.** One that has a whole feed takes 0.5 to 0.7 of a core in the storm, which has 8,600 findings in each record. The library could decode its stripes side by side. Its gateways also called such a reader's link too narrow.

`watch` printed its first estimate after 0.17 and 0.35 s. `status` took 0.75 s for 155 nodes, and 1.1 to 1.3 s for 166 at 30,000 buses in the storm, mostly in handshakes.

### Where the time goes at 11,000 buses

This is the storm on 41 machines, at `91e6f091`, with marks on. The floor was 43.6 ms at the median and 90.9 at p99.9, and its first subscriber had 33.6. A second run without marks had a median of 64 ms in place of 88, and the hosts took less from it.

```
Critical path, ms                 median     p99   worst  slowest 1% ends at, median
the last frame leaves               19.7    26.2    30.6        20.3            19.7
the author has the frames            8.3    41.0    78.7        27.9            28.4
proofs, and the close                0.0     3.1    18.5         2.5            28.4
the check is asked for               0.7    40.4    72.3        14.7            29.2
the solver is free                   0.1     1.7    11.0         0.9            29.3
the check                           16.5    37.1    54.3        26.5            46.4
  channels                           0.6     2.2     4.6         0.8
  anchor                             3.7     9.3    14.4         5.6
  solve                              7.8    16.4    32.2        11.2
  test                               1.0    11.2    21.7         5.2
  enclose                            0.8     6.6    15.4         3.0
  survey                             2.6     6.5    11.1         3.8
  grade                              1.6     4.7     9.7         2.7
  publish                            1.7     5.3     8.1         2.6
  remember                           0.0     0.0     0.0         0.0
packing                              1.0     2.9     4.6         1.5            47.4
the proposal                         0.4    11.2    24.3         3.6            47.9
the last gateway's decision          7.6    32.1    60.5        15.2            57.1
the last gateway has sent            1.8    11.1    26.7         4.7            59.1
the last subscriber                 23.0   118.9   163.3        94.9            87.6
all                                 87.6   195.2   241.9       212.7

Finished, ms after t                              median                     p99
                                    half     90%    last    half     90%    last
stations' threads have sent         18.9    19.2    19.7    19.5    21.2    26.7
concentrators have all              20.3    20.8    21.8    20.5    22.3    33.5
their batches are read              25.4    27.2    28.6    39.2    46.0    51.5
replicas know the decision          53.9    59.4    59.4   138.1   206.0   206.0
gateways have the proposal          51.0    54.2    54.2   130.1   131.8   131.8
gateways have the decision          53.3    57.1    57.1   133.8   141.8   141.8
subscribers have decoded            62.2    75.4    87.6   144.3   163.3   195.2

Threads' time, %                             ms  compute  sending   disk  for a core  for others  page faults
a concentrator, all the time               16.7        8        1      0           3          89          0.2
the author, from a last batch to closing    8.3       83        6      0           3           9          1.9
  in the slowest 1%                        28.1       63        8      0           6          23          2.0
the author, from closing to asking          2.2       67        5      0           6          23          0.1
  in the slowest 1%                        14.7       63        6      0           9          22          0.7
its check's team                           17.7       59        0      0          15          26          6.4
  in the slowest 1%                        26.5       53        0      0          16          30         24.3
the author, from proposal to decision       7.1       50       11      0           4          35          0.3
  in the slowest 1%                        11.2       63       11      0           5          21          0.5
a gateway, from proposal to decision        2.2       36       15      0          10          39          0.4
  in the slowest 1%                         6.5       20       10      0           8          63          7.5
a gateway, from decision to sent            1.5       38       45      0          14           3          0.0
  in the slowest 1%                         3.3       38       40      0          17           5          0.1
```

Of the slowest 1%, 12 were last for a subscriber, 3 for the frames and 3 for the wait to ask for the check. Half of the subscribers were done 3 ms after the last gateway had sent, 90% after 16 ms, and the last after 28. Their machines were under 30% busy, lost half a core each to their hosts, and took in up to 218 Mbit/s in bursts. The floor's last subscriber is 10 ms behind its first for the same reasons. So on these machines the tail is bytes and stalls, and coding against keys is what would shorten it. The check's 16.5 ms, against the floor's 3, is the largest part that is computing.

## With requests by the slot

The seeded world now shows the collapse, and [asking by the slot](asking-by-slot.md) cures it there.

**The question for 30,000 buses** (92 machines, the plan that collapsed): does the storm with a machine of each role down now skip nothing, and do the counts by cause show the same waste in the old program as the seeded world did? One machine has no tunnels, no stolen cores and too few cores for 74 of nodes.

The bytes were cured, and the skips fell from 2,280 to 709. But three of the 15 estimators' machines lost over half of their cores to their hosts. Two of those had replicas of the same two cells, whose other three machines took in up to 419 Mbit/s and decided after 110 ms on average. The other machines' cells took 46 to 62.

**The question for 30,000 buses on narrower machines** (113 machines, and no more cores): with a machine of four cores for each estimator, and four concentrators on three cores, does the storm skip nothing? That is the plan for 82,000 buses, at a third of its cost.

That skipped 306, with frames at 1.03 times their due. None of the skips came while the machines were down, and the hosts took an eighth of all cores. A second run on the same machines adds estimates as differences, and records the stolen cores for each second, to see whether the skips follow them.

**The question for 82,000 buses** (317 machines): with no collapse left at 30,000, what do 1,000 subscribers get in calm, and in the storm with a machine of each role down? Is every acknowledged frame in the archive? This release has never run at that size, and its nodes need 150 cores.

### What they showed

[The manual](../docs/scale.md) has the figures. The three clusters cost 63, 60 and 292 core-hours.

| 30,000 buses, in the storm | Machines | Frames into estimators, over their due | Skipped of 3,600 | Last subscriber: median, p99.9 | Cores taken by the hosts, of about 400 |
|---|---|---|---|---|---|
| Whole turns | 92 | 1.60 | 2,280 | 265, 1,128 | 31 |
| By the slot | 92 | 1.12 | 709 | 206, 492 | 34 |
| And a machine for each estimator | 113 | 1.03 | 306 | 158, 431 | 50 |
| And differences for subscribers | 113 | 1.04 | 476 | 192, 314 | 54 |

The floor on the 92 machines was 49 and 199 ms. Differences took the busiest subscribers' machine from 337 Mbit/s to 198. One run can't say whether they or the hosts added the skips.

We expected the skips to follow the sum of the stolen cores from second to second, and they didn't. What seems to count is where they fall. In both runs on 113 machines, three of one cell's estimators lost about half of their cores, and their solves took over 50 ms in the first. The subscribers' tables don't name the cell that skipped, so that is likely and not proved.

At 82,000 buses the frames were 1.02 times their due in both runs, and no cell collapsed. The first subscriber had each estimate by 47 ms. In the storm 7 timestamps were skipped everywhere, 30 to 45 s into the run, and we didn't trace them. The estimators logged 324 demotions.

**The limit is now the subscriber of the whole grid on a slow machine.** Two of the 32 subscribers' machines skipped 1,089 and 307 timestamps, and no other more than 38. Their skips ended when their hosts stopped taking 1 to 2 of their 4 cores. The gateways then called their links too narrow, though they took in only 225 Mbit/s. A third machine lost about as much and skipped 38, so the margin is thin. Such a subscriber's thread takes over 0.4 of a core in the storm, and decoding the stripes side by side is still the next step.

Most estimates that are unusable as sent lack frames that came after W. By the later probe, none in calm and 14 in the storm lacked anything that had surely arrived, against 112 and 114 at 30,000 buses. Those mostly lack the frames of no one machine, and three or four concentrators' machines there lost half of their cores. We suspect stations whose two paths both stood still, and haven't shown it.

A simulator that has left out frames ends with an error, and its machine then dealt no departures, so that no estimate could be graded. It now deals them first. Starting the 317 machines and copying the kit took 102 core-hours.
