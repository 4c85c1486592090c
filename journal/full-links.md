# Subscribers on full links

## The problem

On 37 machines, subscribers whose links were full took 2,700 Mbit/s. With room they took 1,560, and the plan had 1,100. At 30,000 buses they also left the relays nearly idle, and piled up at the gateways that hear the estimators.

A standby's word is 11 bytes, and an estimate is up to 340 KB. The client asked the standby 3 ms after its word, and at most 48 ms. Behind any longer queue it therefore took everything twice, which kept the queue long. Even with room, a large record or a relay's extra hop took over 3 ms. Each race that the standby won was a move for good, so subscribers drifted to the quickest gateways.

## How we knew

The client now counts its bytes by kind. This command puts 40 subscribers, who need 72 Mbit/s and about 77 with headers, behind one queue of 100 ms:

```sh
bench/scale/gateways.py --buses 3000 --subscribers 40 --taking-everything 6 --init '--gateways 4' \
    --warm-up 5 --seconds 12 --link-mbit 100 50 100 100 100 100 100 100 100 100 100 100
```

One second at 50 Mbit/s collapsed the link for the rest of the run. Each cell below is one run on a crowded machine. It gives the timestamps that somebody skipped, of 720, and the Mbit/s of first versions: those that came in time to be used, of all that came.

| Each row adds to the one above | 100, with one second at 50 | 85 | 80 |
|---|---|---|---|
| A grace of 3 to 48 ms | 685; 14 of 87 | | 709; 10 of 73 |
| Copies are a debt that lengthens the grace. A gateway that brings nothing needed for 100 ms is left at once. | 656; 32 of 89 | | 707; 14 of 73 |
| An estimate that comes too late still shows that its gateway works. Leaving at once needs a prompt word from the standby. | 334; 54 of 79 | 691; 40 of 80 | 709; 39 of 75 |
| A race's whole length is charged, the grace grows four times as steeply, and three races no longer force a move | 192; 62 of 75 | 0; 72 of 74 | 512; 62 of 76 |
| The usual grace is twice a high lag, and not three times the mean. Subscribers return to their own gateway. | 186; 62 of 75 | 3; 72 of 74 | |

A link of 60 Mbit/s still skipped 715 of 720 with the third row, and wasn't tried again. A gateway sends its whole backlog, so on a link that is too narrow every estimate comes after the client's own skip. Shedding some timestamps would save the others, and isn't built.

## Wrong guesses

- We took the ration for the whole cure. The exception for a frozen gateway undid it: once the queue passed the deadline, nothing that came was needed, and every gateway looked frozen.
- A burst of 15 copies seemed small. For all subscribers at once it is itself a queue of 250 ms.
- The first return to one's own gateway waited until the debt was paid. On a jittery network it never would be.

## What it costs

The last subscriber's p99 in ms, from `bench/delivery/last_hop.py --buses 1000 --seconds 4`. Each is one run on a very crowded machine, and none skipped.

| One of two gateways is | Well | Dead | Frozen | Pausing | At 10 Mbit/s | Losing 5% | Cut off |
|---|---|---|---|---|---|---|---|
| Before | 47 | 38 | 32 | 45 | 42 | 58 | 41 |
| After | 35 | 101 | 46 | 38 | 62 | 48 | 39 |

An earlier run of the new code shared its cores with tests. It skipped 124 timestamps with no fault, 2 at 10 Mbit/s and 9 with losses. So noise is large, but two costs follow from the design. Where records usually lag, a failover begins after up to 48 ms and not 3. And subscribers keep trying a slow gateway again, at pauses that double to 32 s. Clients of release 0.3 keep the loop.

## A crowd's handshakes

`overload_bench reconnect` showed a second loop. A thousand subscribers opened 8,300 connections in about 13 s, on 12 crowded cores. Slow handshakes made each dial two more gateways after 300 ms, and give up links that were only waiting for their plan. A client now waits 2 s for its first two links, gives a plan 4 s, and searches later after each search that proved needless. Pieces of under 64 buses also go without a preview, which saves a third of such a subscriber's writes. These weren't timed apart.

The benchmark made its subscribers one at a time, each behind a turn of a busy thread. It now makes each thread's in one turn, which is the harder case for the gateways.

**The row is still missed, and the changes showed no gain.** With all of them, the same crowded cores saw 8,200 connections. One run in between opened none to spare, so the loop probably takes a shortage of cores. In the one run that counted causes, most of the extra dials were searches by subscribers who had already been served, and then heard nothing for a while. The only run at full size came before these changes, on a stalled host: all were served after 23.6 s, and the others skipped 2,204 timestamps.
