# With two stores gone, a third that restarts can't catch up

**Found by** the developers. It is still open, and past any fix that keeps the other promises.

**Why it stays.** Let D and E be gone, and A restart. A, B and C see the same in two cases. In one, D and E are dead and A's disk is intact. In the other, A restarted once before while B and C were cut off from it, saved frames with D and E, and was then put back
to the disk from before that; D and E are only away. That is one lost disk, and within the promise. If A counted as caught up, a read from A, B and C would lack those frames and be called whole.

A mark on A's disk, such as of a stop in good order, comes back with the old disk. A promise by A never to save without B or C would close the case, but then losing B and C would stop all writes, though D and E had returned. The count that
[tells an old disk](old-disks-read-as-whole.md) doesn't help: its witnesses may all have been cut off with B and C.

**The proof.** Any three machines must be able to save, so the second history must be allowed. In it A, B and C have the same disks and hear the same as in the first, for as long as D and E stay away.
So a rule that lets A catch up in the first does so in the second, where a read is then called whole without saved frames. The doubt is reported: reads exit with 3, and A doesn't say `caught_up`.

**Considered.** That promise for a limited time. It would cover only a restart that is shorter than that time, and every start would have to sit it out before saving without B or C, since an old disk doesn't know what was promised.

**Tests.** `CatchUp.AThirdStoreThatRestartsWhileTwoAreGoneProvesNothing` plays the second case. `CatchUp.DISABLED_AThirdStoreRestartsWhileTwoAreGone` is the first.
