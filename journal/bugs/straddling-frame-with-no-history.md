# A bound failed in a frame that straddles an event, on a solver with no history

Found by a model trying to break [the rule for spurs](events-through-a-filter.md), which went by each solver's own memory. The solver of corrections has next to none.

## How it showed

A spur's line trips a tenth of the way into the meter's window. The frame reads a tenth of the current, and the dead bus is `anchored` at 1 pu.
A sweep over frames that mix the grid before and after each event showed more of the kind, which history didn't help with either: a transformer that trips, a bus that loses both its metered branches, a reclosing, and a signed bus that is itself cleared.

## Cause

A circle crosses a branch with any current that no open branch could draw. A filter's mean of a closed and an open branch is such a current. [Two true states](events-through-a-filter.md#a-bound-in-the-frame-that-straddles-the-event) give that frame, so no rule on one frame can anchor across a branch.

## Fix

`memory/nearby_frames.cpp` keeps the signed readings of all that a replica solves, whichever solver and model it was. The proof works each current out a second time from the timestamp nearby, also through zero injections, and a circle is steady only if the two agree.
A circle that isn't steady gives no anchor. With no frame nearby none is steady, so a lack of history costs anchors and breaks no bound.

A file's lone timestamp would lose half its anchors that way, so it is held against the case. That leaves a known issue.

An estimate doesn't record which circles were steady. `replay` now also solves with none steady, and takes either result for each bus.
`Recompute.GivesTheSameClaimsAfterTapsHaveMoved` had to follow: it still compares every bus to the bit, with the result that the live circle calls for.

## What failed, and wrong guesses

| Idea | Why not |
|---|---|
| A finding for each unsteady current (not built) | It would name sound lines in every event, and after every start. |
| The loads' limits as the largest current before the trip (not built) | They allow twice the case's, so a spur at its usual load would have no anchor. |
| Changes under a fifth are harmless, as the frame's instant then lies before the trip | The near bus turns by up to 0.35 rad when it loses a large load. A twentieth of that already broke a bound. |
| The current against its voltage alone | A signed bus that is cleared has both scaled alike. |
| We feared that 2% would cost the anchors in a swing | An 8° swing at 0.3 Hz loses 1 of 657. |

## A swing darkened a spur

The same rule for spurs held a current against its mean over 0.3 s, which a deep swing leaves far behind. It now uses 0.06 s, and widens by twice its recent miss, as the test for short circuits does. A trip in such a swing still takes the anchor, by the rule above.

## Tests

`Feeder.ABoundHoldsInAFirstFrameThatStraddlesATrip` and `Feeder.ASwingInASpurIsNoFault` were the expected failures. `Bounds.HoldInAFrameThatStraddlesAnEvent` fails on all six layouts if every circle is taken as steady.
`Feeder.ASwingInASpurIsNoFaultToAReplica` fails with the old mean. `Recollection.AnySolverIsToldTheSignedReadingsBesideItsTimestamp` covers the replica's part.

## A filter that rings

A model trying to break this fix sent readings through the standard's M-class filter. An open line then reads up to a few percent of its former or coming current, and two frames on either side of a crest agree.
A dead bus was `anchored` in 5 of 40 trips and 5 of 40 reclosings. In the negative lobe it had no circle, and so kept a narrow loose bound.

Each current's least and greatest size within a second now go through the proof too. One that was nothing, or is under 8% of what it was, is not steady. A spur with such a current is marked whether or not it has a circle.
The tester's script then found no bound or loose bound broken at 10, 30 and 60 frames a second. `Feeder.ABoundHoldsInTheRippleOfALongFilter` fails without it.
A replica whose very first two solves both lie on one crest has no such sizes to go by.
