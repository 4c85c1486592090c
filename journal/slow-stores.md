# Slow stores get less work

## The problem

A review of release 0.3 paused the stores of a site of 1,100 buses for 2 s. Their writes then rose from 400 to 2,070 a second, and were still doubled 7 s later. The writer had three answers to a slow store, and each added work:

- Its tick fell from 50 to 25 ms, to leave time for a stand-in.
- It used stand-ins whenever any three stores had been prompt in the last 60 ms. Idle stand-ins always are, so stores that were slow in turn each looked like a lone failure.
- A query that missed many frames sent them at once, in a message of their own.

The benchmark also gave an acknowledgement's p99 in the storm as 1.6 to 4.3 s. That was the worst case, since its histogram ended at 1 s and gave the maximum for anything beyond. Still, over 1% took more than a second.
One cause is in the code. A live frame that was read over 300 ms late counted as backfill, which is paced to a fraction of the live rate just when frames are late. We did not separate that from lost datagrams and dropped links.

## What changed

| Change | Why |
|---|---|
| The tick is always 50 ms | The seeded tests of one failing store still acknowledge within 100 ms, so the halved tick had bought nothing that was promised. |
| While no three stores answer within 90 ms, parcels fill for 200 ms | With syncs of 300 ms the stores get under half of their usual writes. |
| Stand-ins are free only if three stores have been prompt for 3 s. Otherwise one parcel in twenty gets one. | See below. |
| Under that strain, frames that a query missed wait for the next tick | They must go whole, as the store lacks them, but need no message of their own. |
| A frame that came live stays live for 2 s | It is saved once, and not paced, turned away and resent. |
| Backfill's floor is 5% of the live rate, not 25%, and follows the replicas' pressure | A spool that is over half full keeps 50%. |
| A cell under pressure gets no late frames, and its concentrators shed receipts together | One that shed alone looked to its stations like a failing one. |

In the seeded simulation, throttled stores had got 2.0 to 2.2 times the messages of calm, and paused ones 1.6 times. They now get no more than in calm. The changes were not counted one by one.

## What we did not take, and wrong guesses

The review proposed strictly one write in flight. A parcel would then wait for the last one's answer before its own sync, which adds a whole sync on a slow disk and a whole round trip between distant sites. It was not built.

It also proposed that backfill never go to replicas. But a station with one path fills the gap of a failover that way, and the corrections for it are promised. So it is withheld only under pressure.

We first remembered slowness for 1 s. With each store slow for a random 15% of the time, that still gave 3.2 copies a parcel, because the writer's learnt patience grows until most stalls pass for prompt. With 2 s it was about 3.1, and with 3 s it is under that.

At first a station that said its spool was half full always went first. A few liars could then have taken all of the credit, so the others now go first in every fourth interval.

Gathering for 200 ms made a loop of its own. Most intervals then had no answer from the stores, which counted as no lag, so backfill's credit grew while they were behind. The last answer's lag now stands until the next.

## A concentrator says when its saves are slow

With two thirds of the bandwidth that they need, the stores leave some frames unanswered for over 1.5 s. A station then took its path for bad and an idle spare for good, although both use the same stores. Each move costs configurations, lists of stations and resends, and on one seed the messages to the estimators rose by 11%, where the test allows 10%. We had taken that bug for fixed because twelve seeds passed.

A concentrator now calls itself `not saving` to its stations for a second after any live frame took a second to save. All then say so together, and stations treat that as a shared trouble. On seeds 1 to 5, the lists of stations sent during the shortage fell from 210, 90, 135, 45 and 100 to 60, 25, 15, 30 and 0. The cost is that backfill waits for that second too.
