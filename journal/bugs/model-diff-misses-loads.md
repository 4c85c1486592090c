# `model diff` listed no change of loads or generators

**Found by** a model writing tests of known issues.

**How it showed.** A load went from 3 to 500 MW, with 0 differences.

**Cause.** The list of fields dated from before the loose bounds, which rest on loads and generators.

**Fix.** It lists every field of the case. Stored voltages are rounded, so that an export compares equal.

**Tests.** `test_model_diff_lists_changed_loads_and_generators`. `ModelDifference.NamesWhatChanged` had asserted the bug.

**Cost.** A case of another hour now has a line for most buses.
