# A span whose frames survived read as deleted

**Found by** models testing the stores and the operator's tools, at 10f388f.

**How it showed.** One of five stores missed a hold and deleted its copy. Every frame survived, but `export` and `history` exited with 3, "has been deleted", even after every disk had been replaced.

**Cause.** Every store added every other's list of expired windows to its own, and nothing ever took a window off.

**Fix.** A store's list now means "I am no witness here". It takes another's entry only if it lacks the window and would delete it anyway, or if it is catching up and fewer than three
members of some shard can vouch. It strikes a window off when the window is kept, three members of every shard that have caught up don't list it, and it has copied all that three others
don't hold (`storage/store/repair/repair_expired.cpp`). An expiry now also counts as a dropped copy, so repair's notes of what it has merged end with it.

**Old archives.** Their lists don't say who deleted. The first idea was to clear a window where three stores hold the same blocks. That is wrong: if all three holders deleted it and a stand-in's
few frames survive, repair spreads those to three stores, and the shard looks whole. Counting frames fails too, since real stations have gaps. What does tell is the time of a window's first
segment: one written as the window ended was never deleted. At the upgrade each store strikes those windows off once, and the rule above does the rest.

**What is left.** A backup restored without its files' times proves nothing, and neither do disks replaced since: such a span still reads as deleted. The file's time also can't show that a
store was restored from a backup older than some backfill, and then passed the window over. That misleads only if both other holders deleted the window too.

**On real programs.** A site of 0.2 was given such a mark by one store with an old `retention_s`, then stopped, started on this release and upgraded. In 7 of 8 runs the span exported whole with exit code 0
within 10 s. In the other it had all its frames and still read as deleted, and its disks weren't kept. The guess is that two stores had rewritten their first segments to give up a stand-in's copies,
which leaves too few witnesses. One run that paused two stores to provoke that was among those that cleared.

**Tests.** `tests/store/expired_test.cpp`. The two that clear a mark fail with the old spreading; the other two check that a true loss keeps its mark.

**Cost.** Format 2 of `expired`.

**The files' times were wrong too, and are no longer used.** The frozen sites of 0.1 and 0.2 each had a window that was deleted and then written to again 2 s after its end. Its new first segment passed for the
original, and after the upgrade the span exported as whole with no frames. Release 0.4 keeps every old mark, and a read passes over one only if no due frame is missing. A kept span with real gaps therefore goes on saying that it may have been deleted.
