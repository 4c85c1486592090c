# Agreement without a log or a disk

## The problem

A (timestamp, version) must have one content everywhere, for ever, while any two of five replicas die, and the age of an estimate leaves room for about two crossings between sites. Replicas can come back with an old or empty disk, or wake from a freeze beside their replacement.

## What was ruled out first

Throwaway prototypes on three nodes at 60 records/s, not measured again:

| | p99 at 130 KB | at 1 MB | With a bad disk |
|---|---|---|---|
| libraft 0.15 | 54 ms | 111 ms | A stale replica voted: 190 entries committed, and it resumed at 66 |
| etcd 3.4 | 8.6 ms | 73 ms | Panics on an empty one |
| Send, sync and a majority's reply, with no protocol | 1.9 ms | 3.9 ms | |

Timestamps don't depend on each other, so a log would only add elections, snapshots, and one stuck entry holding up the rest. Each (timestamp, version) is an instance of single-decree Paxos with votes in memory. Round 0 belongs to the timestamp's own replica and needs no first phase; a stand-in prepares 60 ms ahead.

## Making forgotten votes safe

The plan was to carry boot ids in ballots and votes, so that no quorum mixes two lives of a replica. We instead give the lives disjoint ranges of timestamps: a new life registers its boot id with three others in the same exchange that reads its old horizon, and the old life needs one of those three to extend its own. Votes then need no boot id, and gateways know nothing of lives. Boot ids are needed in one more place: the answer of a *witness* that has restarted since must not count, as it may have lost the claim with its disk. Spin finds two decisions without that, but only with two restarts.

The horizon was to be synced on the replica's own disk and two others. Any three disks meet any three of the other four just as well, and a replica whose own disk takes a second to sync then loses nothing.

Four replicas must resume after a power cut, though any disk may be old, and the one that stays down may be the only one that knew a horizon. Disks alone can't settle that, so a start that hears from fewer than three settled replicas also waits out a full lead by the majority's clock. The lead is 4 s: on one machine all five ledgers share a disk with the stores, and a shorter lead would turn a stall of that disk into skips.

## The model

The first model interleaved starts and votes freely: 6.5 million states and 36 s for one restart. Starts never read votes, so they can all be put first and their ledgers then forgotten, which left 26,000 states. Two restarts were still too many, and were stopped at 48 million. Keeping the three alike replicas sorted, and forgetting the answers of a life that knows of its successor, brought them down to 14.3 million.

## What went wrong

- **A decision at the edge of the window.** Proposing and voting both ended at t + 12 s. On an overloaded machine a last correction reached the gateways at t + 12.13 s, the replicas forgot it before they had counted the votes, and it never reached history: 1 estimate in 6,753, found by the history checker and not by the seeded simulation. Proposing now ends 5 s before voting.
- **Giving up a turn in mid-timestamp.** With sites 30 ms apart, a replica benched itself just as its timestamp closed. Its successor had to prepare first, and the timestamp was skipped. Turns now change hands at a slot announced ahead.
- **Two that took over ten thousand seeds.** After a clock step a replica dropped a timestamp and gathered it afresh, and then corrected its own version from fewer frames; an author now checks station by station, as a backup does. And a replica on a slow link dropped frames for a turn that it had just given up, got the turn back, and believed the concentrators' word that it had them all; it now keeps frames for a second after it stops asking.
- **Stalls and healed cuts** have [a page of their own](stalls-and-cuts.md).
- **Benching down to two.** On 25 machines, two lost power, and the three surviving replicas, slowed by the stores' repair beside them, benched themselves one after another. About 75 timestamps were skipped during the bench that left one replica four turns in five. A replica now sits out only while three others are fit.
- **Overload fed on itself.** At 11,000 buses on a machine with a load of 92, false suspicions and stand-ins doubled the frames taken (1.6 million a second against 0.77) and the timestamps solved (117 a second against 60), and 390 of 840 were skipped. Timeouts now stretch with what is usual, and standing in is rationed. A later run at a load of 151, with 300 late stations besides, took 0.80 million frames and read 66 timestamps a second, and still skipped 75 of 840 for want of cores.

## Is a crossing wasted between sites?

With sites 4, 6 and 8 ms apart, agreement took 9 ms, and we suspected early retries, fetches or a needless first phase. There were none. The proposer's third vote is a round trip away: 8 ms from two sites and 12 from the third, 8.8 on average. A test holds each timestamp's age in simulated time to the sum of the crossings that it needs; those we looked at were 0.5 to 0.7 ms above it.

The crossings add 14 to 20 ms to an age that is about 26 in one site, so a p99.9 of 50 leaves 4 ms for every kind of jitter at one timestamp in five, and none if a subscriber is in another site than its gateway. Two ways to do better were worked out and not built:

| | Crossings add, at worst | Price |
|---|---|---|
| Only the middle site proposes | 14 ms | Two replicas do the solving of five |
| Every replica solves, and sends its digest straight to the gateways | 12 ms | Five times the solving, and a second round whenever two replicas closed on different frames |
