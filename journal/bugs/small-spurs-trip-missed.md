# Trips of small spurs were missed

Two bugs, and what is past any fix.

| Found by | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| A model testing the estimate | On case2383wp a spur of 12 MW with no meter tripped, and kept its value. Its flow had fallen from 0.137 to 0.002 pu, under noise of 0.004. | One rule wanted four of the solve's sigmas, which are mostly fixed error. The other wanted 20 timestamps before the trip. | A step to nothing counts at once if the flow stood four times its own scatter clear, or 2.5 of the solve's sigmas until the scatter is known. | `Tee.ASpursFlowThatStandsClearOfTheNoiseIsMissedAtOnce` |
| A model reading [an earlier fix](trip-after-a-fault-missed.md) | A spur of under 0.1 pu that one frame of a fault had lowered tripped unseen. | One lower reading passed for a swing through zero. | It takes two. | `Topology.ASpurWithASmallLoadIsDeadThoughAFaultLoweredItsLastReading` |

The other 14 spurs of those 60 that keep a value have no load. Bus 1648 hangs on bus 1647 by a branch with no charging:

| | Current at 1647 | Every other reading | Voltage at 1648 |
|---|---|---|---|
| Closed | 0 | The same | 1.12 pu |
| Open | 0 | The same | 0 |

Both are true states. `unchecked` is defined to cover that, and the [loose bound](dead-spur-outside-its-loose-bound.md) reaches to zero.
