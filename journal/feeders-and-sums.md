# Sums of CTs, and feeders

A current had to be one phasor on one branch. At a breaker and a half a line has two CTs and shares one, and many PMUs read a generator's or load's feeder.

## Sums

The decoder already added three phases into a positive sequence, so a sum is more entries in that list. Channels without one cost what they did, and the estimator sees one channel.
Unknown breaker currents in the estimator would also check each CT, but change every part of it. That was not built.

`A + B + C` in the column `channel` already means three phases, and released sites use it, so a sum has a column of its own.

The estimator takes a reading's error to grow with its size. A sum of 50 A may be the difference of two CTs at 1,000 A, so its default sigma allows for that. The cost is a light weight: 0.049 pu at 400 kV, against 0.001.
Two sums that share a CT have errors that go together, which the estimator doesn't know.

## Feeders

| Option | Cost |
|---|---|
| A new kind of row, for a bus's injection | Every check, the signed solve and the stored findings take a current to be on a branch. It also fits only a bus with one load. Not built. |
| Move the equipment behind a branch without impedance | One more bus for each feeder, in every estimate. Chosen. |

The guess was that the estimator would need no change. With 130 feeders on a running Svedala, the five generators that are out of service raised 15 findings at every timestamp: an idle branch from a dead bus to a source looks like a trip.
A feeder whose flow was never seen to fall is now left alone. An idle feeder's own bus is still `contested`, as behind any idle branch.
