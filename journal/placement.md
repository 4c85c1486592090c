# Finding the fewest stations

Observability by pattern is an integer program: each bus is seen by a chosen station or matched to a zero injection of its
own. Without zero injections CBC solves it at once. With them the fractional bound is weak. Where three buses share two
equations, a third of a station that sees all three satisfies the program, although a whole one is needed.

One-bus stations, with zero injections, on one core of a busy machine. The best found, and in brackets the proved bound:

| Method | case2383wp | case9241pegase | ACTIVSg10k |
|---|---|---|---|
| CBC on the plain program, 20 s | 555 (550) | not run | not run |
| CBC for 20 s, then 40 s on neighbourhoods of 700 variables | 553 (550) | 1,681 (1,642) | 1,713 (1,460) |
| The same, with a row for each small blind spot | 553, proved in 3 s | 1,672, proved in 30 s | 1,623 and 1,627 (1,588) |

The first guess was that the search was at fault, since one tree can't use the independence of a grid's regions. Solving
neighbourhoods helped a little. The bound was the real trouble: a *blind spot* is a set of buses in fewer equations than
it has members, and saying outright that some station must see into each, up to seven buses, closed most of the gap.

That still left ACTIVSg10k 35 short of a proof, so for a whole grid the matching is gone: the stations need only see into every
blind spot. There are too many spots to list, so the search meets those it knows, finds by matching the ones that its answer
leaves, and goes round again. With implied needs and spare stations dropped, the problem falls into parts of under 700 rows.

| Between two exact solves | ACTIVSg10k |
|---|---|
| A weighted local search for as few stations | Never succeeded in 30,000 swaps; bound 1,622 after 40 s |
| Swapping stations for equals, to learn more spots | Bound 1,622 after 100 s, with 3 spots left |
| The same, and solving again only round the unmet spots | 1,623, proved in 30 to 45 s |

The matching program remains for strategic buses, where most of the grid stays unseen.

A pattern can promise what the values don't keep: two equal paths give two equations that determine only a sum. So every
answer goes through the estimator's exact test, which adds stations if need be. On the public cases it added none.

`init` doesn't use the program. It has more stations than it needs and must be quick, so it chooses greedily, in 40 ms.

## The stations an attacker needs

A bus can be moved without a residual exactly when the stations that the attacker doesn't hold fail to determine it.
Finding the smallest such set is hard in general, so the report gives a lower bound and a set that works. Each station
alone is tried exactly. Beyond that, the nearest stations are taken until the bus is hidden, then given back one by one.
On ACTIVSg10k with 2,909 stations, 291 of them signed for the buses at 500 kV and up, the two met for 5,878 of the 6,778 buses without an anchor.
