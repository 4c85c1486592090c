# With two stores gone, a third that restarts can't catch up

**Found by** the developers. It is still open.

**Why it stays.** Let D and E be gone, and A restart. A, B and C see the same in two cases. In one, D and E are dead and A's disk is intact. In the other, A restarted once before while B and C were cut off from it, saved frames with D and E, and was then put back
to the disk from before that; D and E are only away. That is one lost disk, and within the promise. If A counted as caught up, a read from A, B and C would lack those frames and be called whole.

A mark on A's disk, such as of a stop in good order, comes back with the old disk. A promise by A never to save without B or C would close the case, but then losing B and C would stop all writes, though D and E had returned. The count that
[tells an old disk](old-disks-read-as-whole.md) doesn't help: it stands still until a store has caught up, and its witnesses may be the ones that are away.

**Not tried.** That promise for a limited time, so that a quick restart could be proved harmless. Writers would have to know of it.

**Tests.** `CatchUp.AThirdStoreThatRestartsWhileTwoAreGoneProvesNothing` plays the second case. `CatchUp.DISABLED_AThirdStoreRestartsWhileTwoAreGone` is the first.
