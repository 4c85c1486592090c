# `estimate` ignored a proposed correction

**Found by** a model testing as a power engineer.

**How it showed.** On a site that had any correction, `estimate` still excluded a channel under the table with which `commission` had mended it.

**Cause.** A row that said `corrected` got no correction, whichever one it had had.

**Fix.** The table's correction replaces the row's. That alone would spoil half of an export that spans a rewiring, so a channel whose rows have had several corrections keeps them.

**Cost.** Such a file may be read three times. From a pipe it is refused, unless the table has the channel's first correction.

**Tests.** `test_estimate_applies_a_correction_that_its_readings_have_not_had` fails without the fix. `test_estimate_keeps_the_corrections_of_a_span_with_a_rewiring` guards what was right before.
