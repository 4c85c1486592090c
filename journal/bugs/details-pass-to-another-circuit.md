# A deleted row took another circuit's end shunts and name

**Found by** a model testing the operator's tools.

**How it showed.** In an exported case, circuit 1's row was deleted, and circuit 2 lost its line reactors with no message. A row that was added above them got the reactors moved.

**Cause.** A row of `mpc.branch_details` named its circuit only by its place among the parallel rows, and one that fitted nothing was ignored.

**Fix.** The row also has its circuit's reactance, if no parallel one shares it, and how many there were. It follows the reactance. If the number has changed and that settles nothing, the case is refused by line.
Files from before have only the place, and are refused if there is no such row.

**Test.** `BranchDetails.StayWithTheirCircuitWhenParallelRowsComeAndGo`.

**Cost.** Two columns. Whoever adds to or deletes from equal circuits that have details must edit those rows.
