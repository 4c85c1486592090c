# A short circuit that one signed end can't see

Found by a model testing [the circles](anchored-outside-its-bound.md) against a network solver of its own.

## How it showed

On five buses, with every station present and honest:

| Before the short circuit | Faults that broke a bound | Worst |
|---|---|---|
| The line behind the signed bus tripped | 8 of 12 | `anchored`, 0.20 pu off, with a bound of 0.032 |
| The plant behind it was shut down | 7 of 12 | Nothing was named |
| The faulted line was closed, though the model has it open | 3 of 12 | `anchored`, 0.089 pu off, with a bound of 0.051 |

## Cause

A circle crossed a line if the near end's share of a fault would have moved its current out of the usual range. That share came from the model, once, with a factor of two to spare.
A trip or a stopped plant takes it to nothing. For a line that is out of service it was taken as 1.

No better share would do. Here are two true states with the same signed readings. Bus 2 is signed, has a load of 0.1 pu and nothing running behind it, and hangs on a line of 0.003 + j0.03 pu from bus 3.

| | Voltage at bus 2 | Current into the line | Voltage at bus 3 |
|---|---|---|---|
| The line is sound | 1 | -0.1 | 1.000 at 0.2° |
| A fault of 0.3 pu just past the meter, fed from bus 3 | 1 | -0.1 | 1.016 at 5.8° |

They are 0.10 pu apart, and further with less resistance. What is missing behind bus 2 may be any number of branches away, where no signed station reads.

## Fix

`topology/hidden_faults.cpp` uses only what no switching can change. One end rules a fault out if the far side has no source even with every branch closed, and the current is under what
a fault draws. Other buses need their own reading, a metered transformer, or two metered branches. The assumptions on the flow before the fault and on the machines' strength are gone from the guarantee.
`checked` goes by the same rule, so the buses that lost their anchors don't become wrong under that status.

Two things followed:

- In the scenario `island`, a bus at over 1.3 pu lost its anchor and became `contested`, although its own sensor and the signed solve agreed. Such a voltage is now believed.
- `replay` by 0.2's rules asks for no tie before it calls a bus `checked`. The status isn't compared, but a sigma can follow from it.

## What failed, and wrong guesses

| Idea | Why not |
|---|---|
| Work the shares out again for the branches that signed data shows open (not built) | It cures two of the three cases, and not a stopped plant or a trip further off. |
| The worst share over any one outage (not built) | The guarantee covers any number. |
| Limit the fault by the far side's greatest strength, which outages only lower (not built) | It is sound, but leaves about 0.8 pu times the line's impedance over the grid's. That helps only bus ties. |
| A first trial set every share over 0.002 to 1, and a bound broke | The trial had also raised the share that the near end surely feeds, which is the incautious way. |

Not tried: a bus whose neighbours all have circles can't be feeding a fault unseen, and two views through zero injections would serve as two metered ones do. Either could win some anchors back.

## Tests

`Bounds.HoldThroughAShortCircuitAfterSwitching` on all three grids, the two `ShortCircuit.BreaksNoBound` tests and `SmallNetwork.OneSignedEndAnchorsASpurOnlyIfNothingThereCouldFeedAShortCircuit` fail without the fix.
The sweep with half the plants weak passes either way. The tester's solver found no bound broken and no `checked` bus wrong in 2,370 events on case300, 450 generated buses and case2383wp.

Some tests needed a lone view to anchor. `Bounds` now signs 30% of the stations in place of 20%, and `Forgeries` 12% in place of 10%, with the same least counts of bounded buses.
Two `Triangle` tests use a transformer, and in `SignedStationsOutvoteOneOfTheirOwn` each station reads both its lines.

## Cost

`checks_bench --seed 701 --seeds 3 --from 6 --seconds 0.3 quiet storm`. Time was not measured, as the machine was busy.

| Anchored | Calm in 0.2 | Calm: before, after | Storm: before, after |
|---|---|---|---|
| Generated, 11,000 | 36.0% | 33.1%, 22.2% | 28.5%, 19.0% |
| ACTIVSg10k | 30.1% | 26.7%, 18.3% | 23.3%, 15.8% |
| case9241pegase | 37.7% | 28.1%, 17.4% | 24.3%, 14.9% |
| case2383wp | 29.5% | 26.8%, 12.2% | 22.8%, 10.3% |
| case10192_epigrids | 25.9% | 16.7%, 10.6% | 14.1%, 8.9% |

| Checked | Calm: before, after | Storm: before, after |
|---|---|---|
| Generated, 11,000 | 45.0%, 54.8% | 25.0%, 31.5% |
| ACTIVSg10k | 50.8%, 58.4% | 26.0%, 30.4% |
| case9241pegase | 44.2%, 50.3% | 23.0%, 26.7% |
| case2383wp | 23.0%, 30.9% | 6.2%, 9.5% |
| case10192_epigrids | 50.1%, 54.0% | 24.4%, 26.6% |

Three of the published grids keep under half of 0.2's anchors. `meridian plan` still counts every bus that signed data determines.

A bus that one line alone shows can still be wrong during a short circuit, as `unchecked`: after 25 of 200 faults on case300, as before. The two states above are why.
