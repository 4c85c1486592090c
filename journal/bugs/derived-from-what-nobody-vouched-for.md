# A flow or an angle that trusted too much of the branches

Found by a model testing the estimate. Both values took their status from their buses, and not from what was known of the branches.

| How it showed | Cause | Fix |
|---|---|---|
| One unsigned station zeroed its current, and a line with 100 MW was `open` and `anchored` | The finding that opens a branch doesn't say on whose word | The signed channels and bits that are named with the branch say so. Without one, the flow is at best `unchecked`. The same goes for a branch that closes against the model, and for an angle that needs it. |
| HTTP gave a trusted angle between two islands | The stream had only the cells of the two buses, and took the other cells' branches from the model | The stream also takes the cells along one way between the buses. The branches of any cell with no estimate count as doubted, in the console too. |

Python and `output` derive neither value, and the console takes its flows from HTTP.

Taking every cell for an angle would have been simpler, but one lost cell would then delay all angles.

The cost: most trips are seen only by unsigned stations, and now read `unchecked`. A branch that is reclosed shows no finding for its signed current, so it needs a signed bit to be `anchored`.
An angle is `contested` if its way trips and the next leads through a cell that the stream lacks; `buses=all` avoids that. A branch that no finding names is still taken to be as the model has it.

`lab/estimates/test_values.py` has a test of each, and both fail without the fix. `web/flows_test.cpp` has the rules.
