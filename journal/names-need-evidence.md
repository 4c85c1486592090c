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

Dark buses were left out at first, as they change every few seconds on a large grid. In the notes of watching they would have made release 0.5's readers call all time unwatched. So they have notes of their own, at most one a minute, which a full logbook drops first.

## A spur whose flow stops

A load that was switched off at the end of a radial line was told as a confirmed trip. We blamed skipped or thin estimates, and were wrong: with spurs in the property, about half of them gave a false trip with no skip at all. The estimator took a load that vanished for cut off, until SCADA's report said otherwise. That report had used to come within 0.3 s in our case, and now holds only from 0.6 s on. Real SCADA is slower still.

| Option | Why not, or why |
|---|---|
| The detector waits for SCADA | It needs a guess at SCADA's delay, and does nothing for a site without it. |
| The detector names no trip of a spur | It can't see the lost charging current that proves most of them, and the estimates would still call a live bus dead. |
| **The estimator only doubts such a branch** | No false trip in 200 spurs. The cost is that a spur with no charging, bit, report or voltage beyond it is never `dead` or a `line trip`. |

A doubted branch has no flow, so 5 of 100 such steps then went untold. A read flow that lapses into doubt is now followed until it comes back, or is heard to stay at nothing for 3 s.

## What a harsher property found

We added skips, thin estimates and corrections, ran it 3 s longer, and tried fresh seeds.

| Fault | How often | Fix |
|---|---|---|
| A trip was looked for only in the one tick after its fourth open one, which a skip passes over | 1 of 100 busy trips | Any open branch that was closed in the last 3 s counts. |
| A trip began while its meter was unheard, and had too late a time | 1 of 100 | `time_earliest` |
| A reclosing raised a loss, held back for 7 s. The property had ended after 6. | 5 of 100, busy or not | A step with the size of an unmetered branch's flow is no loss if the far end mirrors a fifth of it. A machine that may only answer must have turned by 0.5°. |

The first form of that rule asked only for a machine at the far end. It cost 4 of 99 lost loads and 2 of 41 thinly measured generators on ANDES, and the present form costs none.

Of 1,200 changes on seeds 5000 to 5199, 6 had a wrong name when we first looked, and 4 after two more fixes. When busy it was 10, and then 8. Most came from the estimator's passing doubt of a line beside an unmetered one. So a doubted line is now a trip at once only if its ends part, and otherwise only if the doubt lasts 3 s. A lost load in such a place with a machine gets no name. The others were an unmetered branch that opens among dark buses with a machine. From outside that is a loss there, to the last phasor, so the text now names both. None was then left on those seeds, and ANDES's share of right events stayed.

Seeds 9000 to 9199 then had 3 wrong names, on two grids, which we haven't traced. When busy they had none, but 8 steps went untold, all at ten frames a second. The window asked for six ticks a side, of which that rate has only eight, and a lapse was looked for in one tick, which a skip passes over. With both mended none is untold.

## One cause or two

Any named event or switching used to account for every step within 0.6 s, anywhere. A distance in branches won't do, as a large loss moves flows across the whole grid. The flows must now have changed enough to carry half the step to the cause, by the maximum flow that we had for machines that answer.

That first raised a disturbance beside a sag's alarm, since loads all around follow the voltage. A cause of unknown size now reaches as far as voltages moved by 0.01 pu.

| ANDES, simulated again | Right before and after | Other events before and after | Disturbances before and after |
|---|---|---|---|
| 85 steps, seed 12 | 83 | 16 | 2 |
| The same, thinly measured | 62 | 28 | 7 |
| 23 oscillations, ringdowns and calm spans | 23 | 6 | 1 |
| 27 thinly measured ones, seed 13 | 24 | 9 | 7, then 5 |

A calm hour of 500 buses on a new seed, with other links lost each minute, raised nothing. In the storm at 3,000 buses the detectors told the same two events, and took 0.067 cores before and 0.062 after, in single runs on a busy machine.
