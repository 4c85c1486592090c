# Three wrong clocks took the feed into the future and back

**Found by** models testing the core; the single-cell case was a known issue.

**How it showed.** Three clocks 5 s ahead and put right took the feed back 284 timestamps. An hour ahead in one of two cells, they made gateways hang up on everybody and send 900,000 skips of the future. Floors
stayed in the future until the ledgers were deleted. A relay skipped everything with its own clock 0.4 s ahead. One slow clock stopped all estimates after `resume`. A gateway that booted first with its clock ahead left its HTTP streams silent.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| The cluster's time followed any majority of machine clocks at once. | An estimator tells a time that it counts on by its steady clock, while the stations bear that out (`ClusterClock`, `TimeWitness`). No message changed, so every other role follows. |
| A decision of the future made a gateway skip every slot before it. | It drops decisions over 2 s ahead, and skips nothing for a successor before the slot's own takeover time. |
| A client kept a skip that reached an hour ahead. | It drops such skips with their link. |
| Only estimators' answers told the time, and a relay has no link to one. | Other nodes answer with the cluster's time, and a relay goes by the stores'. |
| Three clocks were needed to move a node's time, of the three that were left. | Two do, forward only, if the stations agree with them. |
| The HTTP port's client went by the machine's clock, and so never came back. | It goes by its own gateway's time, and its streams end when that steps back. |

**Considered and dropped.** Refusing every step leaves a site that booted with slow clocks, or a suspended one, on the wrong time for good. Believing a step after a while only delays the jump. So the stations decide, and late frames,
which a network can cause, only ever permit a step back. Letting two clocks of three move the time on the operator's word would let two wild ones raise the floors.

**Tests.** `FalseClocks.*` in the seeded world, `Sequence.ADecisionOfTheFutureSkipsNothing`, and the relay's and the booting gateway's tests in tests/lab/subscribers/test_feeds.py.

**Cost.** A true step of all clocks is followed up to a second late, and first versions lack their frames meanwhile. While three clocks are refused, the time drifts with the steady clocks.

**Still open.** Three estimators that *start* with clocks ahead have nothing to count on from. Nodes would have to tell each other whose time the stations have borne out, and a start would have to wait for the stations before it
sets a floor. That was not tried. Nor was the same wait for five lost disks with clocks stepped back.
