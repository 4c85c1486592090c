# A relay freed a subscription inside that subscription's callback

**Found by** a model reading the live path; shown by a model testing the core.

**How it showed.** A relay on two cells died of signal 11 some seconds after its last subscriber left, on 5 of 10 visits.

**Cause.** A decision that completed a timestamp announced the time, and that chore also let go of cells that nobody wanted. If the decision was such a cell's, the call returned
into freed memory.

**Fix.** Cells are let go only at a wake, which no subscription calls.

**Test.** `test_a_relay_lets_go_of_cells_that_nobody_wants` in `tests/cluster/test_gateway_guards.py`. It takes six relays and has freed memory overwritten, since one relay
meets the moment only half the time.
