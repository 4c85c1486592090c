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
may have moved by d leaves room for a fault of d/s, and none at all if that is under what 0.3 pu draws. That [proved unsound](fault-hidden-from-one-end.md), and was replaced.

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

What each assumption costs, as the share of 1,000 generated buses that is anchored (35.0% before, 32.5% with the first circles): no allowance for short circuits, 33.7%; sources exactly as modelled, 33.3%;
half the range of flows, 33.3%; faults up to 0.5 pu, 31.4%.

## Tests

`tests/estimation/bounds_test.cpp`. With 0.2's bounds, trips, cleared buses, short circuits and reclosings each break one on at least one of its grids, and so do the common errors. Over 24 such grids that was 4,969 broken
bounds, all but 15 in short circuits. With circles it was none on 40 grids. On two of those 40, a short circuit still leaves one `checked` bus wrong, by up to 0.25 pu.

The tester's own solver then found no bound broken, and no `checked` bus wrong, in 4,072 events on grids and seeds that had no part in the fix: 700 generated buses, ACTIVSg10k and case_ieee30, with half
or more of the unsigned stations absent. One line fault in five still leaves an `unchecked` bus wrong there. A site of 0.2 ran the storm, and this release confirmed all its 120 estimates as `older`.

## Cost

Median milliseconds for a timestamp at 11,000 buses, on one thread, in seven runs of each in turn (`checks_bench --absent 0.003 --from 6 --seconds 2 quiet storm`). The machine was shared, with a load of 17 to 24 on 32 cores.

| | Before | After |
|---|---|---|
| Calm | 10.8 (10.2 to 15.4) | 14.7 (13.2 to 18.9) |
| Storm | 20.4 (18.5 to 26.4) | 26.0 (23.1 to 29.1) |

| Anchored, before and after | Calm | Storm |
|---|---|---|
| Generated, 11,000 | 36.0%, 33.1% | 31.5%, 28.5% |
| ACTIVSg10k | 30.1%, 26.7% | 26.6%, 23.3% |
| case9241pegase | 37.7%, 28.1% | 33.2%, 24.3% |
| case2383wp | 29.5%, 26.8% | 25.5%, 22.8% |
| case10192_epigrids | 25.9%, 16.7% | 22.6%, 14.1% |

| Checked, before and after | Calm | Storm |
|---|---|---|
| Generated, 11,000 | 42.3%, 45.0% | 23.2%, 25.0% |
| ACTIVSg10k | 47.5%, 50.8% | 24.2%, 26.0% |
| case9241pegase | 36.5%, 44.2% | 18.6%, 23.0% |
| case2383wp | 21.0%, 23.0% | 5.5%, 6.2% |
| case10192_epigrids | 43.8%, 50.1% | 20.7%, 24.4% |
