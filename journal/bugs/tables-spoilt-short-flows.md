# A table's floats spoilt the flow on a bus tie

**How it showed.** The flow across 0.00001 pu, worked out from a data frame's voltages, was over 1 MVA off.

**Cause.** Tables have 32-bit floats.

**Fix.** For buses on such branches, further columns have what rounding took off, and Python adds them back. Columns of 64 bits would have changed the format for every earlier reader, and doubled the bytes for the sake of a few buses.

**Test.** `test_a_table_gives_the_flow_on_a_very_short_branch`.

**Still open.** A split section's voltage is a float in the estimate itself. Release 0.5's C++ library refuses any addition to that part of the record, so it needs a part of its own.
