# An unchecked bus was wrong during a short circuit

Found by a model testing the estimate against a network solver of its own. With every station present, one line fault in eight on case300 left an `unchecked` bus wrong, by up to 1.4 pu, and often nothing was named.

## Cause

A bus that one line alone shows gets its value across that line, as if it were sound. No row is left over to object. We had held that [two true states](fault-hidden-from-one-end.md) give those readings, and stopped there.
But the second state is seldom a possible one: it has the bus drawing 3 to 140 pu where it drew 0.3 a moment before.

## Fix

`topology/fault_draws.cpp` remembers each bus's injection, and puts in doubt the lines on which a value hangs near a step of over 1 pu. A step that lasts 2 s is believed.

| Faults that leave an `unchecked` bus wrong, at their first and third timestamp | Before | After |
|---|---|---|
| case300, case118 and 500 generated buses, on which the rule was made | 175 of 1,150 | 13 |
| case57, ACTIVSg2000, 900 generated buses, and 700 with a fifth of the stations absent, all new | 122 of 926 | 19 |

`ShortCircuit.InTheMiddleOfALineLeavesNoUncheckedBusWrongOnOneGrid` and `IsSuspectedForTwoSecondsWhenAPlantBehindOneLineStepsDown` fail without it.

## What failed

| Idea | Why not |
|---|---|
| Limits alone | A plant's range hides a fault of 3 pu, and a load that has outgrown its limit would be dark for good. They now only start the memory. |
| Every step, whatever might explain it | Trips of branches with no meter darkened their ends, and a test's island got branches named that hadn't opened. |
| Excusing a step that such a trip explains, with the whole allowance for error | The false flow's own 2% excused a fifth of the faults. The allowance now goes with the branch, and its other end must fit too. |
| Passing over a bus beside one with no value | Half of the misses were those. The known flows are now followed alone. Where their set has just changed, it takes a sag, and the unknown ones count as twice the case's. Without the sag, a station's absence passed for a fault on case9241pegase. |
| Every generator's limits, and any injection as the memory | That case's stored voltages put some plants 20 pu outside their limits. On ACTIVSg10k with half the stations absent, a poorly known flow was remembered as exact. |
| `contested` in place of no value (not built) | Its loose bound rests on the limits, which a fault breaks. |

## What is left

The rest have a second state that is possible too. One reads as a bad voltage sensor, which is named. In another a plant behind the line makes 1 pu less, which a solver with no history can't tell.
Some are only 0.02 to 0.04 pu off, where a second line agrees within the noise. Their loose bounds don't allow for a fault, so the known issue stays.

## Cost

A fault costs 0.2 to 0.7 more buses their values. The storm at 11,000 buses needlessly loses 7.4 where it lost 6.8, and none of its estimates became unusable.
On one thread of a crowded machine, three runs of each gave medians of 17.6 to 21.7 ms before and 21.7 to 23.2 after in calm, and 24 to 35 and 37 to 44 in the storm.
The brute-force test of `checked` now forges at another time than the honest readings', as this memory would otherwise catch forgeries that the status doesn't count on catching.
