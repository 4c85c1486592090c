# One rollback undid two changes

**Found by** a model testing the operator's tools.

**How it showed.** A script added a station and activated a model straight after. A later `model rollback` took the station out too, and its frames were lost.

**Cause.** A command that follows an edit within its notice takes the edit's slot. The rollback chose among the models that had held for at least one slot, which the edit's never did.

**Fix.** At an edit's slot, each change counts as a step of its own. A waiting model that was replaced before its time still doesn't.

**Considered and dropped.** Giving each command the next slot: every cell would build a solver for one timestamp, and histories that are already stored would stay wrong.

**Test.** `test_a_rollback_undoes_only_the_last_of_two_changes_in_quick_succession`, which fails without the fix, after an activation and after a second edit.

**Cost.** None.
