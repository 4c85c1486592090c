# Why estimates under attack were unusable

## The problem

On a full-size cluster 10 to 20% of the storm's estimates were unusable, and one in 1,000 makes the p99.9 of usable state age infinite. We expected the checks to be at fault.
They mostly were not: in one process, at one turn in five, none of 630 was unusable on 21 fresh grids of 11,000 buses, through the start of each attack. The most buses lost was 38, of the 50 allowed.
After all the changes none of 840 was, on 28 other grids, but one lost 48.

## Causes in the checks

| Cause | Change | Unusable |
|---|---|---|
| Stations stayed in quarantine for 0.25 s after they stopped lying. A forger could have spoilt every estimate by lying now and then. | The sides acquit at once a station that they convicted. A bend that only injections showed ends when its stations, which stood apart, are back on the trusted side. | 8 of each storm's 17 round its ends, to 0 |
| An honest pocket lost to a lone liar, as both fitted badly | Stations that agree don't lose to one that fits no better | 8 to 2 of 312, at 5,000 buses |
| The currents of open branches were listed as excluded, though they are what shows the branch open | They are flagged, as signed ones were | 3 islandings in 8 to 1, at 1,000 buses |

Our first idea for a hidden bend's end was to release it once no retrial fails. Such a bend passes every retrial by construction.
Flagging a doubtful pocket in place of excluding it changed nothing on 48 grids.

A fault, twelve trips and reclosings, an 8° swing and an island left none of 348 estimates unusable on six grids of 11,000 buses, and at most four honest channels excluded.

## Causes in the cluster

What remained there was always too many `contested` buses, and weakening every rule that flags changed little. Counting the findings of those estimates on a small, starved cluster showed two causes, both true doubts.

- 450 stations fall silent as the storm begins, while the estimate with their last frames is still undecided.
- A station's honest copy is late, and only the accused concentrator's has come.

So the cure is to wait a moment, which the replica now does.

## What stays

- In the one islanding left, the island stands at over 1.5 pu, and such a value is never trusted without a signed reading.
- On 200 buses, one `contested` bus is too many.
- At 5,000 buses one storm in 24 has two unusable estimates as its bend begins, and a solver that starts in a storm with no memory has more.
