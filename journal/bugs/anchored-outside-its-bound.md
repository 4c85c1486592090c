# An anchored bus outside its bound

Found by a model testing the estimate against a network solver of its own.

## How it showed

| Event | Result |
|---|---|
| One line trips, with four unsigned stations absent | 0.16 pu off, with a bound of 0.039 |
| Both branches of a zero-injection bus open | Dead, and `anchored` at 1.02 pu |
| A short circuit along a line, with every station present | One in ten broke a bound; 0.36 pu against 0.044 |
| A branch that the model has open is closed | 0.18 pu against 0.035 |
| A station's channels share an error of 0.9% | 0.0070 pu against 0.0042 |

## Cause

The bound was five sigmas of a least-squares solve, which takes every branch to be the model's. [Earlier rules](../bounds.md) each
raised a sigma for one kind of event that a sweep had found. But a solve also works currents out from two voltages, and such a current is there whether or not the branch is.
It averages, too, so an allowance on one row is thinned by the others, and a station's voltages count as independent.

## Fix

`signed/proof.cpp` walks outward from the signed voltages and gives each bus a circle. It crosses a branch only with a current that readings show. The bound
covers the circle as well as the solve, so none got narrower, and the solve and its tests are as they were. That also lets `replay` give 0.2's bounds exactly, with no new format.

Trips and reclosings then need no allowance, but for parallel branches with no meter. Short circuits do. From one end, any reading is that of some fault that the far
end feeds, so something must be assumed: we took a range for the flow before the fault, and the network's own division of a fault's current. With the near end's share s, a flow that
may have moved by d leaves room for a fault of d/s, and none at all if that is under what 0.3 pu draws.

Two more faults came to light once those buses had lost their anchors:

- The dead bus became `checked`. Its witnesses all went through its own zero injection. `status/ties.cpp` now asks for a reading of the bus or of a flow to it.
- The honest far station of a faulted line was excluded for contradicting the signed one. `topology/line_faults.cpp` locates the fault from both ends and doubts the line.

## What failed, and wrong guesses

| Idea | Why not |
|---|---|
| More variance on the solve's rows (not built) | It would blunt the tests on signed rows and on forgeries, which use the same sigmas. |
| Currents from two voltages, with their whole size as the allowance (not built) | That covers a trip. But a fault along such a line can cancel what the next branch feeds it, so nothing limits its size. |
| Telling a fault by the jump from the last timestamp (not built) | A solver that starts during the fault has none, and a bound could not be recomputed. |
| A short circuit lies on a line that is closed at both ends | Breakers open one by one. With one end open, 638 bounds broke on 24 small grids. A current that a fault could take whole now shows nothing, which costs 0.2 to 0.4% of the buses. |
| We expected a sound bound to keep under half of the anchors | Most lines are too lightly loaded to hide 3 pu, and most of the backbone is seen twice. |
| Locating a fault by its two ends' voltages alone | The rim of a smooth bend reads the same, and `Storm.UnderABendTheVerdictsSayWhatWasUsed` failed. Both ends must now feed their share. |

What each assumption costs, as the share of 1,000 generated buses that is anchored (35.0% before, 32.5% now): no allowance for short circuits, 33.7%; sources exactly as modelled, 33.3%;
half the range of flows, 33.3%; faults up to 0.5 pu, 31.4%.

## Tests

`tests/estimation/bounds_test.cpp`. With 0.2's bounds, each of its four kinds of event breaks one on at least one of its grids, and so do the common errors. Over 24 such grids that was 4,969 broken
bounds, all but 15 in short circuits. With circles it was none on 40 grids. On two of those 40, a short circuit still leaves one `checked` bus wrong, by up to 0.25 pu.

## Cost

| Anchored, before and after | Calm | Storm |
|---|---|---|
| Generated, 11,000 | 36.0%, 33.2% | 31.5%, 28.7% |
| ACTIVSg10k | 30.1%, 26.9% | 26.6%, 23.6% |
| case9241pegase | 37.7%, 28.5% | 33.2%, 24.7% |
| case2383wp | 29.5%, 26.9% | 25.5%, 22.9% |
| case10192_epigrids | 25.9%, 16.7% | 22.6%, 14.2% |

| Checked, before and after | Calm | Storm |
|---|---|---|
| Generated, 11,000 | 42.3%, 44.9% | 23.2%, 24.9% |
| ACTIVSg10k | 47.5%, 50.5% | 24.2%, 25.9% |
| case9241pegase | 36.5%, 44.5% | 18.6%, 23.0% |
| case2383wp | 21.0%, 23.2% | 5.5%, 6.3% |
| case10192_epigrids | 43.8%, 52.2% | 20.7%, 25.0% |
