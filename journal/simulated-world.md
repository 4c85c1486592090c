# A world that any machine can recompute

## The problem

The simulator has to supply 192,000 frames a second of a grid that moves, on one machine or split over hundreds, and a checker has to know afterwards what was true. A power flow for 11,000 buses takes about 8 ms from a warm start, which is half a core for one part, and each part would have to run all of it.

## Options

| Option | Verdict |
|---|---|
| A power flow for every slot | Not built. Too slow for one-core parts, and a warm start makes each slot depend on those before. |
| One process solves and ships the voltages | Not built. It puts a single process on every station's path. |
| A mixture of a few solved flows | Chosen. Five power flows for each topology, then five multiplications for each channel. |

Kirchhoff's laws are linear, so a mixture of solutions keeps every zero injection and every branch current exact. What it doesn't keep is each load's power, which no phasor estimator looks at. The tests find every zero injection under 1e-5 pu in each shipped scenario but the fault.

Chance is a hash of the seed and of what the draw is for, so nothing depends on the order of calls or on which stations a part plays.

## The hidden bend

A consistent forgery needs a change of state that no honest channel and no zero injection sees. Turning the attacker's buses by 3° isn't one: it leaves a seam at the rim. The simulator projects that turn onto the null space of the honest rows, by solving (I + w·AᴴA)x = c thirty times with one factorisation. Leaving signed stations, or a victim, out of A gives the smooth bend and the frame-up from the same code. On 1,000 buses with a tenth of the stations, it put 46 buses more than 0.01 pu off, and largest-residual removal found nothing to remove.

## Where the time goes

All figures are from a 32-core guest that was busy with other work, so they show only ratios.

| Version | Size | Cost of a frame on two paths |
|---|---|---|
| Each frame made when due; one thread for 450 stations | 3,000 buses | 48 µs. The threads were saturated and fell seconds behind. |
| Each channel's signal in one stretch of memory; one thread for 250 | 3,000 buses | 50 µs; p99 lateness 2.3 ms |
| Frames made ahead in four batches; half as many wake-ups | 3,000 buses | 47 µs; p99 lateness 1.9 ms |
| The same, on one thread, as the next row's control | 1,000 buses | 33 and 36 µs; p99 lateness 13 and 10 ms |
| Datagrams sealed ahead and queued end to end | 1,000 buses | 29 µs in both runs; p99 lateness 3.4 and 4.3 ms |

Two guesses were wrong. The first was that the sockets would be nearly all of it: at first they were a third, and the rest was cache misses spread over dozens of functions. The second was that batching would then halve the cost; it gained a few percent, and the flat queue under a fifth. What remains is 43% kernel (about 5 µs for each datagram on loopback, delivery included), 17% signing and sealing, and 16% the product's own sender. So a full-size simulator needs five or six cores here, and the simple way to take it off the measured machine is `--part`.

## A late simulator flatters the cluster

Usability counts only frames that left by t + W. In the first full-size run the stations were 5 s late, every bus was unobservable, and not one estimate was unusable. The benchmark now voids a run in which over 5% of the frames due within W missed it. Also, a simulator that chased its backlog stayed 5 s late for good, so it now leaves out what is more than 200 ms behind.
