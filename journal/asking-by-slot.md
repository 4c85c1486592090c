# Asking by the slot

## The problem

At 30,000 buses on 92 machines the storm skipped 63% of its timestamps. The estimators took in up to twice their due, the concentrators' links filled, and that made more timestamps late. Nothing said why the bytes were sent.

`meridian_estimator_feed_bytes_total` now counts them by cause. `tests/world/feed_bytes_test.cpp` has a cell with solves of 10 to 20 ms and crossings of 2 ms, whose estimators stand still in turn for up to 140 ms.

**The invariant:** whatever is late, the concentrators send a cell at most 1.25 times the frames that they send in calm, and the site recovers by itself.

## The causes

1. **A replica could only ask for a whole turn**, which is every fifth slot, and kept it for 500 ms. So a stand-in for one slot was sent seven, and each change of the line sent the old turns and the new ones together.
2. **Late concentrators made the line churn.** A replica that has a thin slot, and hears fewer concentrators than another, goes to the end of the line. On full links each replica misses other concentrators from moment to moment, so one or two were often left in front. Each change promoted somebody to proposer or twin for all the slots under way, and it asked for them over the same links.

## The design

A replica's turns are still a standing order, so calm needs no more messages. The order now also lists single slots that are exceptions to it (`gather/order.hpp`). A concentrator remembers which slots each replica has wanted, and sends none twice. Each batch names the number of the last word that it has acted on, so that "complete" holds only for slots that were asked for by then.

A request for a slot whose time has passed comes out of an allowance of a twentieth of all slots, with savings of 5 s. A stand-in's win is refunded. The request is free if nobody ahead is heard, so a takeover from dead machines never waits for it. While two or more concentrators are a slot behind, a request costs six times as much, and a thin slot moves nobody in the line.

## What each change gains

These are three seeds of 6 s each, and each row includes those above it. The narrow links carry 1.3 times a concentrator's need in calm.

| | Bytes over calm's, on wide links | Skipped of about 355, on narrow links |
|---|---|---|
| Before | 1.39 to 1.54 | 191 to 218 |
| Single slots, and an allowance for third place and later | 1.10 to 1.14 | 43 to 91 |
| A higher cost while concentrators are behind | Not run | 49 to 100 |
| The allowance for every place | 1.11 | 13 to 60 |
| No moves for thin slots while concentrators are behind | 1.11 | 0 to 3 |

The narrow links are at the edge, and the last row flatters. After two later fixes one of its seeds skipped about 50, and all three still made estimates that lacked stations 3 s after the stalls.

On the 92 machines, one run of the storm each, with a machine of each role killed:

| Mbit/s into 28 estimators | Proposer | Twin | Stand-in | Late | Unneeded | All, over the first two | Skipped of 3,600 |
|---|---|---|---|---|---|---|---|
| Before | 1,731 | 1,656 | 336 | 466 | 1,240 | 1.60 | 2,280 |
| After | 1,761 | 1,676 | 153 | 169 | 87 | 1.12 | 709 |

[The remaining skips](continental.md#with-requests-by-the-slot) had another cause.

## What it costs a takeover

`world_failover 3 20` skips nothing under any of its 26 faults, before or after. The program after also has other changes of the same days. In one zone, the worst age after a killed estimator is 56 ms where it was 57, and after two destroyed 111 where it was 108. A frozen one costs less: 56 against 87.

Some cases are worse. With zones 8 ms apart, the worst age after a frozen estimator rose from 81 to 99 ms, and after a pausing one from 87 to 130. Two slow estimators delay about twice as many timestamps: 115 to 130, against 51 to 68. Three seeds can't separate that from chance, but a stand-in now asks for each slot where it used to keep the turn.

## What failed

- We blamed stand-ins first, and made their requests dearer. That gained nothing by itself. A count of late requests by place showed that about nine in ten came from proposers and twins that had just been promoted.
- Letting a wish for *less* wait for the next repeat, as it used to, raised the bytes from 1.11 to 1.28 times calm's. It was meant to cure a rise in messages, whose real cause was that replicas asked for each slot that they were about to shed.
- A slot is opened 60 ms before its time. A replica that then left the line withdrew its request, and closed the slot with no frames. The 500 ms had hidden that. A slot that is being read now stays asked for.

## What is left

- **With links of 1.3 times the need, the site doesn't always recover.** Stations leave concentrators whose answers are slow, and fill the links of those that they move to. The writes to the stores also rose by 30 to 60%. Estimates then lack stations for as long as we watched. With the stores' later bound on those writes, two of six seeds recovered at 1.3, and all six at 1.45, 1.6 and 1.8. The test uses 1.5, at which the old program wasn't run.
- **The due itself is unchanged**, at 123 Mbit/s for an estimator of a cell of 5,000 buses. Half of it is the twin's, which a takeover needs at once. Half is second copies, which could be digests, at the price of a round trip whenever a first copy is lost or forged. Neither was built.
