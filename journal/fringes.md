# What is left of a bend

## The problem

A cluster at 11,000 buses published about 500 wrong `unchecked` values in 15 s of the storm, and a few wrong flows of tap changers.
[tap-changers.md](tap-changers.md#wrong-buses-in-the-storm) blamed the solver's complex inner nodes and solvers with no quarantine. We listed each wrong bus with its viewers, and found five kinds.

| Kind | Cause | Change |
|---|---|---|
| A pocket behind an unmetered tap changer | The sides, and not the solver. They added the tap's range to the doubt of an angle, floored each half of a fit by itself so that none across a tap could convict, and never learnt the step of an unmetered tap. A test for turned views had been written and was never called. | Views and expectations have one variance for size and one for angle. |
| Pockets on a solver with sparse turns | Two convictions had to come within 250 ms. | Two turns running count too. |
| Generators behind weak transformers at the rim, and whole pockets on a new solver | Nothing in the readings tells. A lie of 0.05 pu across a reactance of 1 pu is 5 MW. | The sigma covers the bend that the nearest signed values leave room for. |
| A liar beside a branch in doubt | A wrong branch and a wrong voltage give the same readings. | The same sigma. |
| Flows | All seven that we traced were metered by a station that was accused or at the rim. The voltages were right, so the status was. | No setting is published there. |

A real unknown for each tap was the expected cure, and was not needed. It would double the solve.

## Figures

These are wrong `unchecked` values in 18 storms of 5,000 buses (seeds 101 to 118). *Warm* is one timestamp in 5 from 2.9 to 5 s (468 estimates), *sparse* is one in 20 from 3 to 9 s (324), and *cold* starts at 6 s with no memory (144).

| | Warm | Sparse | Cold | Unusable: warm, sparse, cold |
|---|---|---|---|---|
| Before | 110 | 179 | 590 | 12, 9, 11 |
| Angles across taps, and quarantine by turns | 109 | 121 | 639 | 12, 4, 17 |
| Dropped: those, and flags on whatever lacks evidence within three lines of a plot | 28 | 42 | 415 | 34, 25, 32 |
| In its place, flags only on evidence against, and wider sigmas within two lines | 16 | 15 | 222 | 12, 4, 18 |
| Three lines; two from accused pairs and doubted branches; pockets whole | 13 | 15 | 18 | 14, 6, 22 |

The first change did little on these seeds, but ended the case that it was for: 36 wrong values to 0 at seed 4 of 11,000 buses. It also cut a sparse solver's rounds from 2.7 to 1.5.
Most of the gain is from sigmas, and those values are no nearer the truth. On a cold solver, `unchecked` buses with a sigma over 0.005 pu went from 68 to 232 of 5,000.
Flags lost because they make honest buses `contested`, of which an estimate may have only 0.5%. The sigma uses the case's steps and no history, so `replay` can work it out again.

On three full-size cluster runs after this, the wrong values were 0, 0 and 3. That grid is one draw. On 21 fresh ones in one process, 14 had none, and two had about three at every timestamp.
Each of those two was a lone liar, 0.02 pu off, whose neighbours were all silent. Flagging lone stations at a fit under -1, or under 0, didn't catch them, as they fit.
A last run on 28 other grids had 117 in 840 estimates: none on 20 grids, and 80 on one.

The sigmas were at first left out when a third of the signed channels were absent, and stopped at three lines even if every station lied. Mending those took gaps-and-bent from 26 wrong values to 4 on 24 grids, and all-unsigned-forged from 78 to 0 on nine.

## A slow bend

Flags round a traced bend reached a number of branches, and so could stop in the middle of a substation, before its generators. A station lies as a whole, so they now count lines between substations.
With the odds as they were, 15 of 24 estimates were unusable; starting them at 20 to 1 in place of 150, 1 was, as before. Buses over 0.02 pu off and trusted went from 9 to 4 on 24 grids of 1,500 buses, and from 12 to 3 on 12 of 5,000.
One test then failed by a pocket of ten buses in the middle of the bend. No choice of odds mended it. A pocket with no anchor whose neighbours are all accused is now flagged unless it fits well.

## What each attack can do unnoticed

Each cell has release 0.3, then 0.4, from `checks_bench --buses 2000 --seed 901 --seeds 6 --seconds 0.5` on the still grid. Counts are means for a timestamp. No `anchored` bus was wrong, and none left its bound.

| Attack | Wrong `checked` | Wrong `unchecked` | Bad channels named, % | Unusable of 72 |
|---|---|---|---|---|
| cautious-bend | 7.1, 7.2 | 17.5, 11.0 | 35, 37 | 0, 0 |
| slow-bend, from 28 s | 0, 0 | 1.5, 0 | 97.2, 97.5 | 0, 0 |
| blame | 0, 0 | 0.1, 0 | 85.9, 86.5 | 0, 0 |
| gaps-and-bent | 0, 0 | 0, 0 | 97.1, 98.1 | 9, 0 |
| smooth-bend, hidden-bend, bend-during-swing from 8 s, scrambled, gaps-and-scrambled | 0, 0 | 0, 0 | 98.6 to 99.6 in both | 0, 0 |
| shifted-clocks, replay, all-unsigned-forged, bent-concentrator, treacherous-concentrator | 0, 0 | 0, 0 | 100, 100 | 0, 0 |
| forged-breakers | 0, 0 | 0, 0 | 4.4, 4.4 | 0, 0 |

`attack_bench --still --buses 1000 --rate 20 --wait-ms 80 --seed 901 --seconds 2` ran all but slow-bend on a cluster of 0.4; bend-during-swing forged nothing in that time.
Only cautious-bend left buses wrong: 0.3 `checked` and 0.3 `unchecked`. Under gaps-and-bent, which at that size makes every station late, 27 of 40 estimates were unusable.
A second run shared three cores with a cluster of 0.3, and both were starved, so they say nothing of usability. There cautious-bend left 5 `checked` and 7 `unchecked` buses wrong on 0.4, with no alarm, and 0.9 and 4.6 on 0.3.
The runs forged different numbers of channels, so only the table compares like with like. No bound was broken in any of them.

## What was left, traced value by value

We had put every remaining wrong `unchecked` value down to lone liars. That was true of about half. Printing the stations round each wrong bus, on 16 grids of 11,000 buses, showed four other kinds:

| Kind | Change |
|---|---|
| A few of a bend's stations, 0.05 pu off, hung from the fringe just beyond its three lines. | For sigmas, the fringe takes in every small spur that reaches an anchor only through it. |
| A scrambled station with no neighbour heard lost a reading to the residual test, and its others kept their narrow sigma. | It counts as accused, for the buses that only it sees. |
| An honest station was left out in favour of a liar. Its own bus then had no value, so its side of the quarrel had no size. | Its own voltage reading stands in. |
| An honest voltage that was left out had an error of its own towards the lie. | The quarrel includes 1%, in quadrature. |

`checks_bench storm --from 6 --seconds 10` on 20 fresh grids had 4,819 wrong values in 4,800 estimates before, and 2,260 after, with none unusable. On 24 other grids, for 3 s, it went from 1,740 to 985.
Of that, the last two changes gave about 3 each. The price in the storm is about 230 more buses, on 800, with a sigma over 0.005 pu. Of some 35 remaining buses that we read, each was seen by one liar that agreed with itself.

Two things lost. Not counting a quarrel's parties as witnesses fixed nothing more, and trebled one grid's needlessly `contested` buses. Adding the whole 1% to a quarrel covered 160 more values, but widened 200 more buses and made one estimate unusable.
