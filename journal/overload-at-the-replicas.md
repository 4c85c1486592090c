# Overload at the replicas

## The problem

Short of cores, a site lost far more timestamps than it had to. Each sign of lateness started more work: the twin, then the third replica with
frames sent again, demotions, new rounds, and corrections for the frames that had come late. In the seeded cluster the messages between
replicas doubled. On real processes with 1 of the 1.6 cores needed, 13% of the timestamps were usable, and 83 of 200 published estimates
weren't, as starved concentrators passed frames on late and the replicas solved without them.

## The design

Each replica says in its heartbeat whether it is strained, and how many eighths of the timestamps it would give up. Everybody goes by the third
highest word, so no two replicas, and no minority of concentrators, can cost a timestamp.

| Choice | Why |
|---|---|
| Eighths, and not whole turns | Giving up turns would idle some replicas and leave the rest as loaded. Eight shares no factor with five. |
| The share rides in the spare bits of `turns` | A batch echoes that byte, so "complete" never covers a timestamp whose frames weren't sent. |
| Gateways follow the same words | Otherwise each estimate would wait 150 ms behind a timestamp that will never come. |
| Shedding begins only at misses | A queue alone may be a slow link, on a site that keeps its deadline. |

## What failed

The test has solves of 60 to 120 ms on machines of their own, and wants over 50 of 120 timestamps on time on each of 24 seeds. Two seeds in three did that before.

| Step | On time |
|---|---|
| Shed at any miss while busy | 30 on average. Those misses came from slow solves, which shedding doesn't speed up. |
| Signatures may take as long as a solve before that counts as a queue; with no queue, three quarters must be missed | 50 to 69 |
| Always try our own turn, however late | 37 to 49. A start that fails spoils the next turn too. |
| In its place, a late start needs room for three solves | 59 to 77 |

Head starts went on under strain at first, and were a large part of the load. In the simulation, five replicas on a third of their calm cores
now give up nothing, and on a fifth deliver 43 to 60% of the timestamps, all whole.

## Cuts and frozen concentrators

Traces of the skipped timestamps showed the same loops on a small scale. The counts are skips in 10 s of a cut between two sites, with solves of up to 44 ms.
Each step deals the seeds anew, so only the last two rows, on several seeds, say much.

| Change | Skips |
|---|---|
| Before these | 46 to 70 |
| A replica that two others hear keeps its turns; an outbid proposer hands its value to the leader | 10 |
| The last in line start together when time is short | 6 |
| Not taking over just after concentrators fall silent (dropped) | 22 |
| Backups' signatures hold up no turn of our own, and a marginal solve voids no round | 0 to 6, but 56 on one seed of six |
| A replica whose timestamps are whole again no longer counts as lacking stations | 0 or 1 on twelve seeds |

I took the bad seed for a storm of backups. In fact one thin timestamp had left a single replica with every turn, for as long as the cut lasted.
Frozen concentrators cost no skip on 120 seeds once a thin timestamp also left room for three solves, in place of two and a half.
With one path for each station, a cut still costs a timestamp on about one seed in ten: the two replicas that hear everything learn too late that every turn is theirs.

## Estimates that lacked punctual frames

A replica closed at t + W + hop if only one concentrator was unfinished, so that no liar could hold it. But one that has stood still, or is going deaf, has
simply not read that concentrator yet, and under attack the other path's copy is a forgery. It now first reads what has piled up, and waits up
to 25 ms for a genuine frame. A concentrator is granted that only once a second.

## On real processes

`overload_bench half-cores` ran three times on a crowded machine. It takes whole cores, so none had exactly half.

| Cores, of those needed | Usable and on time | Unusable | Sends of any node's role against calm | |
|---|---|---|---|---|
| 3 of 5.3 | 48% | 15 | 0.78 at most | Void: the stations were late |
| 2 of 4.5 | 4% | 3 | 0.57 | Void, and 219 were bad in its calm too |
| 1 of 2.7 | 0% | 4 | 0.44 | No skip from 2 s after |

So the loops are broken, but a quarter at half the cores isn't shown. Concentrators and stores take about half of a site's cores, and shedding
timestamps saves them little. Once they are more than a deadline behind, nothing that the replicas do helps.

## Shedding too deeply

At 11,000 buses on half the cores, one run on a quiet machine met every other limit, but only 9.3% of the timestamps were usable. That fits seven eighths being given up, though I didn't
trace it. The first rule took a step whenever the queue grew, and where starved concentrators make the queue, its noise alone does that.
A step is now taken only if it could put more timestamps on time, judged by those since the last one. In the models of `governor_test.cpp`:

| Share on time | By the queue's growth | By the gain |
|---|---|---|
| 30% are missed whatever is shed | 25% | 58% |
| All are missed until half are shed | 35% | 35% |

One loop is left. On half the cores in the seeded cluster, late heartbeats and takeovers make twins eager before the queue counts as strain. Batches then rise by
about a fifth. Delaying the backups by the feeds' lag didn't cure it, and was dropped.
