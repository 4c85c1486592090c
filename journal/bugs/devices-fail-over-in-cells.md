# Plain devices didn't fail over on a site of several cells

**Found by** a model reviewing the live path, and shown by a model testing the core.

**How it showed.** On three cells, with one concentrator killed, nobody read 42 of its 76 one-path devices for as long as it was down.

**Cause.** A stand-in wanted the votes of over half of all estimators that had sent it a list. Every cell's estimators send one, and name only their own cell's devices.
So a device of one cell had five votes of ten or fifteen. Had a cell been lost, the others' empty lists would also have stood its stand-ins down.

**Fix.** `StandInVotes` counts only the cells that use the device. One cell's majority is enough, so that a cell that is cut off from the first concentrator still gets a device on its border.
A device that serves only its newest client takes a majority of all its cells' estimators: otherwise that one cell would have two readers evict each other.

**The same mistake elsewhere.** `ClusterClock` counted every estimator that it had ever heard. With one of two cells lost, or after estimators were replaced, the stale ranges widened until they
voted for the machine's own clock, and an error of 30 ms was no longer put right after 150 s. It now forgets one that has been silent for 5 s longer than the third latest.
Forgetting by age alone would have left a node that is cut off with no guard against a step of its own clock.
The other majorities (concentrator's feeds, agreement, status, the quorum of changes) count within one cell or count cells, and are right.

**Tests.** `test_a_device_of_one_cell_among_several_fails_over` in `tests/cluster/test_devices.py`, `tests/concentrator/stand_in_votes_test.cpp`, and `ClusterClock.ALostCellsEstimatorsHaveNoVote`.

**Cost.** None.
