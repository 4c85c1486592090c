# The history checker excused too many marks

**Found by** a model reviewing the checker.

**Cause.** A mark of up to a second was excused from 20 s before to 10 s after any phase that listed cells, whatever they expected. A long mark that a read had cut into pieces passed as short ones.

**Fix.** Marks are joined first. A long one must reach a stop of most estimators, and end within 5 s after it. A short one needs a phase in which some cell may skip.

**Test.** `test_history_is_marked_only_where_a_fault_explains_it`.
