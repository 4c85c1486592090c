# Stalls among three replicas, and cuts that heal

## The problem

On separate machines with two of five lost, a 70 ms stall of a third replica cost 38 skips over 0.8 s. And when a partition healed, 15 estimates had up to 8,500 buses dark. Agreement was safe both times. The faults lay in who solves what.

## What made a stall last

In simulated time the skips appear once solves take 14 to 28 ms: up to 20 for one stall, and 34 with solves of 16 to 32 ms. At full size they appear with `solver_threads = 1`. A throwaway build that logged each step of each timestamp showed the rest.

| Cause | Change |
|---|---|
| An absent replica's turn went to the next in line, so one of three could have three turns in five | Turns are shared evenly |
| The stalled replica, and the two that then heard no majority, all gave up their turns for 300 ms. The first to recover got every turn. | The last three allow each other 210 ms of silence, and those that are recovering share the turns while fewer than three are fit |
| Proposals waited for the stalled replica's vote and were retried after 12 ms, which voided its answer and sent the value again | A round that nobody has refused is left alone until a majority has been heard for 40 ms |
| A replica that is busy sees proposals late, so it stood in, which took 20 to 40 ms of its time and made the next slot overdue | None of the last three stands in, nor does a replica that has just stalled or is solving |
| A replica that woke closed its slots with their frames unread | It reads them first |

The first two changes alone took the simulated skips of 24 stalls from 148 to 0. At full size they were enough only while the machine was quiet. These runs had field links, two replicas killed and three or six stalls of 70 or 90 ms, on a machine with other work; each was made once, and they are noisy:

| | Skipped | Median age, ms | Acknowledgement p99, which shows the other work |
|---|---|---|---|
| Before | 24 of 960 | 99 | 103 |
| The first two changes; three runs | 66 and 87 of 960; 0 of 540 | 106, 119; 95 | 442, 340; 93 |
| All, but that the last three still stood in | 10 of 540 | 108 | 222 |
| All, and real-time threads, which came at the same time | 0 of 960 | 90 | 93 |

In the last run a stall of 70 ms raised the age by 57 to 91 ms, and one of 90 ms by 89 to 101.

**A wrong guess** was that the solver's lane works off a backlog in order, and so finishes every slot just too late. Dropping the hopeless ones gave 48 to 75 skips for nine stalls of 190 ms, against 46 to 75 without, so it was taken out again.

## Standing in sooner

A killed process's links closed tens of milliseconds late, so a death looked like a freeze. The backup waited until the proposer was overdue, at about t + 41 ms, and then needed 40 ms to read and solve. A freeze so put 4 timestamps over 50 ms, with a worst age of 93. The backup now starts at a missed heartbeat, which in most cases is before the frames come. Turns still move only after 70 ms, as that has frames resent.

Two regressions showed in `world_failover`, with sites 8 ms apart. A replica that is going deaf takes every turn for its own, and its rounds voided the real ones, whose proposers were now slower to retry: 125 ms against 92. It no longer prepares unless it has heard a majority in the last 30 ms. And a proposal that had reached only the backup waited for others to finish it, 168 ms in all; the backup now goes first.

## Healing a cut

Our first fix let the replicas that hear the most concentrators propose. Under a real partition, made with nftables between two network namespaces, it didn't hold. The three replicas that were cut off are a majority. They all heard no concentrator, so none was short of them, and they decided blank estimates. Links come back in any order over about a second, and the gateways often heard the three before those heard the other two.

Comparing can't tell, so a replica now remembers how many concentrators it heard before it lost them all, and proposes nothing until they are back.

| 600 buses, cuts of 0.3 to 5.2 s | Cuts | Unusable estimates |
|---|---|---|
| Preferring those with the most links | 5 | 85 |
| Waiting for its links | 5 | 2 |
| And 80 ms more, for their backlog | 5 | 1 |
| And for signatures: a slot first read after t + 170 ms had closed at once, without any signed station | 7 | 0 |

Estimates were back 0.2 to 1 s after the cut. If the three keep some concentrators, they publish what those give, and may go on doing so for a second after the cut heals.

## The client's own skip

It was due at t + 238 ms by the median of three clocks, but a gateway's clock reads behind by the time that its messages take, which between sites used up much of the margin. The client now trusts its own clock up to 15 ms ahead of the median, and skips at t + 234. Gateways skip 5 ms sooner to match. That shortens the stall that the last three can ride out by as much, which we accepted because the deadline is a promise.
