# Floats spoilt the flows of very short branches

**Found by** a model testing values.

**How it showed.** A flow that Python computed across 0.00001 pu was up to 2 MVA off.

**Cause.** The library rounded the record's voltages to 32-bit floats.

**Fix.** Magnitudes and angles are 64-bit.

**Test.** `test_python_can_work_out_the_flow_on_a_very_short_branch`.

**Cost.** Eight more bytes for each bus in a Python record.

**Still open.** JSON keeps a float's digits. Nine decimals were written and taken out again: they change the text of every stored estimate, so that it no longer equals what release 0.4 prints for it. Giving them only to buses on short branches needs the layout's steps, which a record's columns don't carry.
