# An export's ranges and places went with its grid.m

**Found by** a model testing as a power engineer.

**How it showed.** The EMS's next RAW file replaced an export's grid.m, as the manual says. A step-up's tap then moved within its stated range, and its bus was `anchored` outside its bound.

**Cause.** Ranges, places and confirmed zero injections were written only into grid.m.

**Fix.** `model export` also writes them as tables. A model doesn't record whether a range came from the operator or from the old case, and plain rows would have narrowed a new file's range, or held a new load to 0 MW. So the rows are marked `carried`, and yield to the case. Ranges that follow from a model's equipment aren't written.

**Considered.** Storing each range's source. Stored models have none, and they need the fix too.

**Cost.** An operator's row that narrows the case's own range is widened again by the next file, with a warning, unless its mark is taken off.

**Tests.** `test_an_exports_tables_outlast_its_case` and `test_a_carried_range_does_not_narrow_the_cases_own` fail without the fix.
