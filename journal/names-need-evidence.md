# An event's name needs evidence

## The problem

The detectors named a step unless one of their vetoes fitted, and said nothing when they were blind. Each patch added or loosened a veto, and so traded a false event for a missed one. A plant that took up a tripped line's flow was told as a loss. So was one that a rejoining island relieved, and the start of an honest swing, all with "Signed data confirms it".

We wrote the property first: on drawn grids of ten buses, with drawn meters, rates and silent stations, every named event is true and every large step is told. Half the grids have classical machines, and half have plants that hold their voltage. It uses the real estimator. Of 100 line trips, the old detectors raised 43 false events and left 4 untold.

## What each change gained

| Change | Before | After |
|---|---|---|
| A loss must have turned its own bus, and a step with no name is a `disturbance` | 43 false and 4 untold in 100 trips | 3 and none |
| A contested angle is no evidence, and a dark place gets no name if a branch of a mesh came into doubt in it | 3 false in 100 | None in 300 |
| No new trip beside one that may just have closed | 7 false in 300 reclosings | None |
| A loss's stated error reaches the place's largest load or plant if a machine runs at another of its buses | 2 of 600 losses were outside it | None |
| A doubted line of a mesh whose far end is dark is a trip if that lasts, whatever the other flows do | 279 of 300 trips named | 282 |
| No part of a machine's output is a loss while an island has stopped slipping | False losses on 2 of 5 grids | None |
| A leap must not go on at its pace | A loss at the start of a swing, on 1 of 4 grids at 10 frames a second | None |
| No source for a tone into which another leaks by 40% | 7 wrong sources among 108, in 60 pairs of close tones | None among 82 |

The first rule replaced the veto for machines that answer a switching, and the fifth the sum of the flows that bypass a line. We didn't try to do without the maximum flow.

An hour of the ordinary grid of 500 buses at 30 frames a second, with other links lost each minute, raised nothing.

## On ANDES's dynamics

ANDES 1.10, with the cases of the manual. Seed 21 was simulated with them, and first graded when the rules were final. "Others" are named events beside the true one, and include the islands that machines form when they lose step.

| Cases | Right before | Right after | Others before | Others after | Disturbances |
|---|---|---|---|---|---|
| 85 steps, seed 12 | 84 | 84 | 18 | 14 | 4 |
| The same, thinly measured | 63 | 63 | 32 | 26 | 11 |
| 40 steps, seed 21 | 37 | 37 | 14 | 10 | 6 |
| 23 oscillations and calm spans | 23 | 23 | 7 | 7 | 1 |
| 27 thinly measured ones | 23 | 23 | 10 | 10 | 8 |

## What failed

- The first rule lost 6 of 50 thinly measured losses. It took the angles at fixed ticks around the onset, and with stations silent those were dark, or the step came later. It now takes the nearest ticks with a value, after the first at the new level.
- It also hid a lost load that came with a trip, which turned its bus the other way. A bus with no machine, whose flows are all read, needs no other evidence.
- Telling every lasting doubt of a metered branch made a trip of a tap's move. With both ends in sight, the estimator would have called an open branch open.
- A sudden jump with swings after it also fitted the first quarter cycle of a 0.8 Hz oscillation. It must now stay on its side.
- A sag of the voltage raised its limit's alarm, and a disturbance at each of its edges. A limit's alarm now counts as the step's name.
- Blind spots were first the buses that await a slow station. In a file of readings those are simply dark between frames, so they now go by how often a bus has a value.

## Blind spots

As events of the severity `info` they would have reached every interface for nothing, but a calm grid would then have had a standing event. They are a part of the notes of what was watched. A note with any has a topic of its own, so release 0.5's readers call that span unwatched.

Dark buses are left out. They change every few seconds on a large grid, and each estimate names them.
