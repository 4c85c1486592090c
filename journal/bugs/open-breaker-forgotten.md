# An open breaker was forgotten at a change of model

**Found by** a model testing the estimate's values and one testing the operator's tools; old disks were a known issue.

**How it showed.** A breaker opened and its station fell silent. After a recut, `station remove`, a model that listed the line from its other end, or five old disks, the bus behind it was `unchecked` and 0.13 pu wrong for good.

**Cause.** A memory ended whenever its name wasn't found in the model, and names had a direction. Each cell knew only its own estimates. Any `branches` file passed for knowledge.

**Fix.** Names match in either direction, and a circuit that is numbered anew is followed by its impedance. A memory whose breaker or meter has left the model stays as doubt on the branch. Replicas share memory only through findings, and an unmetered branch in doubt
is usually not remembered, so such a branch gets the verdict `excluded`. `missing` was the first choice, but older releases take that for a reading that never came.
A replica asks the stores for its cell's last estimates at every start. When a model gives a cell more branches, it asks for the other cells' from before that slot: in rounds from 3 s ahead, so that the first estimate
has them, and once more a second after. Asking for the other cells' newest estimates would be simpler, but after the cut they no longer name the branch.
The stored estimates' models are now built if they aren't at hand; before, an inquiry passed over them.

**Tests.** `test_an_open_breaker_is_remembered`; `OpenedAndSilent.*` and `Recollection.*` in `replica/recollection_test.cpp`.

**Cost.** A restarted replica doubts silent breakers until three stores answer, and so does a cell for a second after a recut. A branch whose station was removed while it was open stays in doubt until the operator switches it.
Not covered: a trip that only a meter saw, in the last 0.2 s before a recut, until the stores have told of it. Equal circuits that a model numbers anew [came later](open-circuit-among-equals.md).
