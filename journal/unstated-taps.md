# A tap is fixed only if the model says so

## The problem

A transformer with no stated range was taken as fixed if it looked like a generator's step-up or a tertiary winding. Some of those have tap changers. Release 0.5 had added two patches: importing freed the doubtful ones, and bounds allowed for a tap in one direction only. A bound still broke above a signed station at a machine's terminals, and every sigma took the guess for a fact. In [the sweep](recent-moves.md), 653 of 5,896 tap moves left a wrong value.

## The options

| Option | Why, or why not |
|---|---|
| State the default range when a case is imported | Stored models would keep the fault. |
| Give these transformers inner nodes that aren't published | No format changes. But subscribers would work out their flows from two freely estimated voltages and the model's ratio. A tap that is 5% off, on a reactance of 0.012 pu, then gives a trusted flow that is 400 Mvar wrong. We didn't build it. |
| **Make them tap changers like any other** | Chosen. The default is no part of a model's hash, so no hash changes, and the estimator has no special case left. |

The guess remains in one place. Stored estimates list their taps by it, so it says which taps an estimate before revision 6 lacks. In new estimates those taps have sections of their own, after the rest. A subscriber gets its layout from the gateway, and so reads them whatever its release. An earlier program that works the layout out by itself finds too many sections, and refuses the record. Had the taps been sorted in among the others, it would have misread them whenever the count of sections stayed the same.

`replay` solves an earlier release's estimate with the taps that were fixed for that release. Otherwise the noise of a sensor behind a freed tap would use up the tolerance.

## Result and cost

None of 5,912 tap moves on fresh seeds left a wrong value or broke a bound, nor did 60 on ACTIVSg10k. That grid kept all its anchored buses, and lost 0.1 points of `checked` ones. In the storm, 0.3 points more of its buses have no value. A bus that is seen only through such a transformer now has a sigma of 0.04 pu, until ranges.csv calls the tap fixed. Generated grids state their step-ups as fixed, which they are.
