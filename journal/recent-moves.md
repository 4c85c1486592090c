# A sigma covers its value's recent move

## The problem

A value is *wrong* if it is over 0.01 pu and six sigmas from the truth. On 60 grids of 11,000 buses, the storm gave 5,119 wrong values in 14,400 estimates. All were `unchecked`, and three quarters came from one scrambled station whose bus nobody else saw. Short circuits did the same. Each earlier fix had been a rule for one kind of event.

So we first wrote the invariant as a seeded sweep, `tests/estimation/event_sweep.hpp`. An estimator watches a calm grid for two seconds, and then one event comes and lasts for five. The sweep uses both placements of stations, with none and with 14% of them absent. Its grids were generated ones of 100 and 400 buses, case57, case118, case300 and ACTIVSg2000.

| Event | Events | With a wrong value before | After, on fresh seeds |
|---|---|---|---|
| Trip | 7,000 | 0 | 1 |
| Short circuit | 7,320 | 728 | 1 |
| Gross error of an unsigned sensor | 7,320 | 344 | 0 |
| Drifting clock of an unsigned station | 6,680 | 452 | 0 |
| Tap move, which [unstated-taps.md](unstated-taps.md) ended | 5,896 | 653 | 0 |

Both of those are on case300. After the trip, one value in eleven timestamps was 0.014 pu and 6.1 sigmas off. In the short circuit, a `contested` value was 2.8 pu off, where we take no voltage to be over 1.5 pu.

## The options

| Option | Result |
|---|---|
| A protection level for each bus, by solution separation | It was over 0.25 pu at 16 to 49% of the buses of a healthy grid, and took 17 s at 11,000 buses. It only restates the statuses. |
| Make a bus that has moved far `contested` | Up to 60% of the estimates became unusable after a real trip or islanding. |
| Measure moves against the whole grid | It doubled the sigmas of 12% of the buses in the storm. |
| **Measure them against a confirmed bus nearby, and only widen** | Chosen. The tables below give its steps. |

## How the rule got its shape

The first form took a third of the move from the nearest `anchored` or `checked` bus. It left 34 of the 1,524 events above with a wrong value, and 566 wrong values in 40 storms on case118. Tracing those gave five causes.

| What was left | Cause | Change |
|---|---|---|
| A reversed voltage sensor, 2 pu off | The false reading got its branch called open. We had let an island with no confirmed bus go by its own mean, which took up the whole error. | Only the model and the operator can make such an island. |
| Drifting clocks, 0.010 to 0.016 pu off | The clock dragged the `checked` reference along, by as much as that status allows. | Half the move in place of a third. A `checked` bus is itself measured against an anchored one, up to its 0.02 pu. |
| case118's bend: `checked` buses and their neighbours, 0.05 pu off | Several liars had moved the reference. | While two stations are accused, only anchored buses are references. |
| case118's bend: `unchecked` buses, for a few frames every 2.5 s | With 6% of the buses anchored, the reference is far away. At one phase, the storm's real swing of 0.035 pu took back most of the lie's 0.052. | While two stations are accused, the largest move of the last seconds counts too. |
| A bus behind an idle line, 0.035 pu off | It was `contested` in calm, so it had no usual voltage. The clock's error made the line seem loaded, and the bus `unchecked`. | Contested values are learnt from too. |

A later sweep of over 30,000 short circuits on generated grids missed eight. In four, an `anchored` bus with no voltage sensor was 0.010 to 0.012 pu off, as the faulted line had pulled its circle's centre too. So only a bus whose own voltage is read is now a reference, and all others are measured, whatever their status. That ended those four. It should also cover a `checked` bus that the prototype once had 0.051 pu off across a faulted line, but none of our sweeps met that case. The other four were `unchecked`, with errors of 0.014 to 0.24 pu and sigmas just under a sixth of that. We didn't trace them.

The two causes on case118 are what a first prototype's 216 remaining values showed too, going by their size and period. We didn't rerun those very seeds.

| 40 storms on case118, 7,680 estimates | Wrong values | Sigmas over 0.005 pu |
|---|---|---|
| Before | 7,272 | 14% |
| The first form | 566 | 20% |
| Half the move, and anchored references under attack | 329 | 31% |
| And the whole of the largest recent move | 86, at one bus and 0.010 pu | 41% |
| Half of that move, and `checked` buses measured too | 46 | 37% |
| Three quarters of it, on 40 fresh seeds | 166, at one bus | 39% |

That last bus is `checked` and 0.05 pu off, with a sigma of 0.004. So fewer than two stations were accused, and it is the known limit of that status. Lifting the cap would widen well-measured buses after every real trip. The same fresh seeds gave no wrong value on case57, case300, case2383wp, or 1,500 and 2,000 generated buses. These storms were run before references had to be read buses.

A bus with no history has no move. While two stations are accused, such a bus takes its sigma from its loose bound. The prototype did that for a second. In eight cold starts inside the storm on case2383wp, a quarter of a second left no wrong value either, and 30% of the first 1.5 s's sigmas wide in place of 54%.

## Known errors were capped

The quarrels worked out how far a bus might be off, and then capped that at 0.2 pu so as not to contest it. An unseen trip of 0.49 pu broke the sigma and the loose bound. Whether a quarrel contests a bus is now a flag of its own, and its size is limited only by the largest voltage. The caps of 0.05 pu beside crowds of liars and hidden splits went too. An anchored bus's sigma now covers the distance to its circle's centre, since both solves take the lines to be sound and the circle doesn't. At first that took effect in one step at 0.005 pu, and noise then widened some sigmas tenfold. Now only the excess over 0.005 pu counts.

## Result and cost

Twenty fresh grids of 11,000 buses had no wrong value and no unusable estimate, in 4,800 estimates of the storm:

    checks_bench storm --seed 9101 --seeds 20 --from 2.9 --warm 2 --seconds 10

These shares are percentages, from `checks_bench SCENARIO --seed 701 --seeds 3 --from 6 --warm 5 --seconds 2`. The rule changes no status. The later figures also include the new rules for frozen readings and disputes, and the change to taps, which accounts for the fall on ACTIVSg10k.

| Grid | Scenario | Anchored, checked, unchecked, contested, unobservable: before | After | Sigmas over 0.005 pu: before | After |
|---|---|---|---|---|---|
| 11,000 generated buses | Calm | 22.1, 53.3, 24.6, 0, 0 | The same | 0.03 | 0.13 |
| | Storm | 18.9, 30.0, 39.0, 3.3, 8.8 | 18.9, 30.0, 38.9, 3.4, 8.8 | 8.92 | 9.21 |
| | Generator's trip | 22.1, 53.2, 24.6, 0, 0 | The same | 0.03 | 0.18 |
| ACTIVSg10k | Calm | 18.2, 55.7, 26.1, 0, 0 | 18.2, 55.6, 26.2, 0, 0 | 1.83 | 0.07 |
| | Storm | 15.8, 28.8, 43.1, 2.7, 9.6 | 15.8, 28.7, 43.1, 2.5, 9.9 | 10.01 | 8.84 |
| | Generator's trip | 18.2, 55.7, 26.1, 0, 0 | 18.2, 55.6, 26.2, 0, 0 | 1.83 | 0.36 |
| case2383wp | Calm | 12.1, 30.6, 51.9, 5.4, 0 | The same | 5.43 | 5.53 |
| | Storm | 10.1, 8.6, 61.1, 6.7, 13.4 | 10.0, 8.6, 60.9, 7.0, 13.4 | 19.39 | 21.12 |
| | Generator's trip | 12.1, 30.5, 52.0, 5.4, 0 | The same | 5.45 | 8.99 |

Small grids with few signed stations pay most, as the table for case118 shows. The rule adds 4% to a calm check's instructions. A sigma now depends on history, so `replay` can confirm only that a trusted bus's is no narrower than its frames give.

## What is left

At first the rule trusted signed stations, as the bounds do: see [lone-signed-voltages.md](lone-signed-voltages.md).

We kept the rules for short circuits' draws, quarrels and fringes. In the prototype, 3,483 short circuits left 55 wrong values in place of 3 without the quarrels. Without the fringes, slow bends and cold starts went wrong. Without the draws, a faulted line goes unnamed.

## The last short circuits: a sag is no move

The sweep's nine faults a line gave one miss in 60,800 on fresh seeds. A harsher one, with five resistances and two thirds of the events among absent stations, gave six in 75,000. Five had one cause, and were up to 15 sigmas off. The metered end of the line had little behind it, so the far end fed the fault and both ends sagged alike. The current hardly changed, so the far bus hardly moved against its reference. In the sixth, a series capacitor of case300 put a `contested` bus at 3 pu, which is twice the voltage that we take any bus to have.

| Option | Result |
|---|---|
| More sigmas for each move | No factor will do. The move can be nothing, and the ratio was the same at 0.05 and at 0.3 pu. |
| Count the reference's whole move, with its angle | Not built. A swing of 2° would give every unread bus 0.006 pu. |
| Count its sag beyond 0.02 pu | Not built. A fault through 0.3 pu is as many sigmas off, and sags far less. |
| **Add a third of its sag, at `unchecked` buses that nobody reads** | The three worst places fell from 6.7, 7.0 and 15.1 sigmas to 4.3, 3.3 and 2.2, over all resistances and positions. |

On fresh seeds, 85,000 such faults then left one miss. It was an unread `anchored` bus, 0.012 pu off and inside its bound, whose reference the same fault had dragged. So those get the sag too, up to a fifth of their bound. On further seeds, 60,000 then left none but two of that resonance on case300. There the bus's own sensor had read the truth and been excluded, so a `contested` bus's sigma and bound now reach such a reading.

A reference's usual size now follows with its time constant of a minute from the second second on. As a plain mean of the first minute, it took up most of a sag within seconds of a start.

## A bus with no past

A test excused one seed in 40, in which an unsigned station returned frozen. Its sigma didn't fall just short, as we had thought: it was 0.0025 pu for an error of 0.27. Eight of 300 seeds failed. In each, the estimator had started during the station's gap, and so had no usual voltage, or only a vague one from across a tap changer.

Such a bus now takes its sigma from its loose bound for three looks, by when a frozen reading has been seen to repeat. One of the 300 seeds still fails, where the estimator starts after the return. That is a fault older than its history.

An estimator's first timestamp is spared, as every bus is then new. At first corrections were spared too, on the guess that nothing remembers them. But they have solvers of their own, which do. Such a solver takes over the first versions' history after a rest of 2 s, and that lacks a station on a slow link. So the exception left its first correction uncovered, and went.

## What those two cost

No share of a status moved by more than 0.01 points. These are the percentages of sigmas over 0.005 pu before and after both, from `checks_bench SCENARIO --seed 701 --seeds 2 --from 6 --warm 5 --seconds 1 --every 5`:

| Grid | Calm | Storm | Generator's trip |
|---|---|---|---|
| 11,000 generated buses | 0.05, 0.07 | 9.19, 9.20 | 0.05, 0.07 |
| ACTIVSg10k | 0.05, 0.06 | 9.43, 9.44 | 0.06, 0.07 |
| case2383wp | 5.45, 5.49 | 18.67, 18.70 | 7.18, 7.34 |

During short circuits on case57, that share rose from 64 to 71%.

They added 42 instructions a bus to the storm's check at 1,500 buses. Six checks each counted all accused stations only to compare the count with a small number, and now stop there. The rest of this rule's cost is 300 instructions in three plain passes over the buses. Unstated taps cost two more analyses of observability, of 150 each. One could start from the other's answer. But the two would then run in turn, and neither would keep its last answer for the calm timestamps that repeat it.
