# The check as a pipeline

## The problem

At 11,000 buses release 0.3 skipped up to a third of the storm's timestamps, and its estimators needed about 14 cores. A check took 20 ms in calm and 35 in the storm. The taps and
the later fixes added a third more. A profile showed no function over a tenth, and 150 MB moved for 0.5 MB of input: each rule went over the grid by itself, through tables with
48 to 88 bytes an entry. One object of fifty members held the rules, three locks, and the guesses that let steps run side by side.

The aim was half of 0.3's time. **It was missed.** With the work on the weights, sides and circles, a check takes about 0.9 of 0.3's time, on a grid whose taps move.

## What was built

`Check` has the mathematics in seven stages with a timer each, and `Scheduler` has every guess and lock. Sweeps write facts, and rules read those:

| Fact | Before | Read by |
|---|---|---|
| The list of small currents, and each channel's size | Four passes over all channels | Mute stations, lost flows, ties |
| Each bus's plain ties, and the idle branches | A search at every bus, twice | Witnesses, untied buses, quarrels |
| Each bus's injection | Three passes | Short circuits, unmetered trips, quarrels. The test of limits still has its own, as it takes branches as modelled. |

Each move was held to `checks_bench --digest`: every scenario at 1,000 buses, three on case2383wp and two at 4,000 buses, on one thread and on three. One step changed digests. A search for a witness
round a gap is now steered by the case's variances, so that it can be kept while the rows that it asked about stay as they were. On three fresh seeds with gaps, calm and stormy, every grade was the same.

## Each change by itself

These are ms of the functions concerned, from `perf` in the storm on a crowded guest. Its speed changed between profiles, so the second column is scaled by the signed solve, which hadn't changed. Trust them to a third.

| Change | Before | After |
|---|---|---|
| Ties from one sweep (`is_read`, `flow_on`, `tie_of`) | 6.4 | 1.6 |
| Flow memories by column, four at a time, and only small currents classified | 3.0 | 1.5 |
| One table of injections, for short circuits, trips and quarrels | 7.8 | 4.0 |
| Loose bounds in 48 shares of pockets. Only a share whose pins changed is factored, and the second set of circles only where a branch differs. | 10.6 | 4.6 |

| Later change | Gain |
|---|---|
| Grading in two phases, so that nothing is done again after the witnesses' flags; prefetching for rules' short lists | About 6% of the grade in the storm |
| Kept searches round gaps | The search took 5.2 ms of 45 with gaps, and now about 1.5 of 32. Keeping them by suspect, with no sorting, took 14% off the grade. |
| Helpers look for work for 0.1 ms, not 0.5 | Processor time on three threads fell from 48 to 50 ms to 41 to 45. Wall time was too noisy to compare: 17 against 16 and 22. |
| Injections, quarrels and the first stage shared among threads | 0.1 to 1 ms of 14 to 17 on six threads, and nothing on one |

The head start of the witnesses went. It served only a calm timestamp that had no head start as a whole, and took three flags.

## The whole

Processor ms of `checks_bench --absent 0.003 --from 6 --seconds 1.5`, seeds 71 to 73, the three builds sharing one core. Release 0.3 has a still grid.

| | 0.3 | Before this work | After |
|---|---|---|---|
| Calm | 23.3, 21.2, 24.4 | 28.9, 29.2, 28.5 | 20.9, 19.9, 20.5 |
| With gaps | 32.5, 33.2, 33.3 | 40.9, 52.7, 42.2 | 28.9, 30.7, 31.5 |
| The storm | 35.1, 32.9, 34.5 | 42.8, 43.7, 50.9 | 30.5, 30.8, 38.5 |
| case_ACTIVSg10k, calm | 16.3, 19.6, 18.7 | 29.2, 25.6, 25.1 | 17.6, 17.0, 16.5 |
| The same in the storm | 32.3, 40.7, 35.4 | 35.4, 56.5, 49.3 | 29.1, 43.4, 36.3 |
| Wall ms on three threads, one build at a time: calm | 9.4, 11.2, 7.9 | | 9.0, 10.1, 8.2 |
| The same in the storm | 19.5, 16.4, 13.8 | | 17.9, 14.0, 16.6 |

On case_ACTIVSg10k the loose bounds gained nothing, and take 15% of its storm. Most of that is factoring, so its pockets are presumably few and large.

**The roofline.** A check takes 9,800 instructions a bus in calm and 14,300 in the storm, counted at 1,500 buses. At this core's best 14 G/s that is 7.7 and 11 ms for 11,000 buses, against 13.7 and 26.5 taken alone on a core.
The rest is waiting for memory. No function takes over 7%, so what is left comes a percent at a time. On six threads about 7 ms of a storm's check still run on one.
Halving it again takes less work, not quicker work: verdicts that stand from one timestamp to the next, or cells.

## What gained nothing

| Tried | Result |
|---|---|
| Prefetching a share's whole factor | 38.8 ms against 38.8 |
| No vectorising of straight code, as GCC stalls where it joins a complex number's halves on the stack | Under 1%. That stall was a quarter of one sweep, which now loads them whole. |
| Huge pages for all of `malloc` | 3%, in one pair. It takes a variable in the environment. |
| [Observability from an earlier answer](../experiments/observability-beyond) | 0.5% |

## Memory

The guess was that three estimators explained a replica's 690 MB. Each took 77 MB after the witnesses' sums were shared, and their analysis 41. Sharing the solvers' patterns and observability's tables
made it 69 for the first and 59 for each further one, 228 in all. Most of that is written at every timestamp. The rest of the process is elsewhere, presumably in the readings of slots that are kept for corrections.

## A race

Inner voltages had come to depend on the final sigmas, and were still worked out beside the step that widens those. One thread never showed it. They now follow that step.

## Each stage at commit 8737f639

A check has seven stages. `build/checks_bench --stages --absent 0.003 --from 6 --seconds 3 --seed 71 quiet storm` times them at 11,000 buses, with no head start.
These are from one thread of a crowded AMD EPYC guest, on which times vary twofold.

| Stage | Does | Calm, ms | The storm, ms |
|---|---|---|---|
| Channels | Intake, frozen readings and lost flows | 0.5 | 0.6 |
| Anchor | The signed solve and its circles | 2.7 | 3.0 |
| Solve | Branch states, the sides and the first full solve | 4.0 | 8.6 |
| Test | Residuals, injections and branches, with any further solves | 1.6 | 4.3 |
| Enclose | Loose bounds | 1.0 | 1.4 |
| Grade | Witnesses, statuses, sigmas and findings | 2.4 | 6.4 |
| Remember | History | 0.6 | 1.0 |
| All, with the encoding | | 13.7 | 26.5 |

With `--threads 3` a value is ready after 8 to 10 ms in calm, and 14 to 18 ms in the storm. The first two timestamps of an attack take up to five solves.
