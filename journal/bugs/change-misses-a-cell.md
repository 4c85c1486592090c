# A switch, tap or new bus never reached a cell that was far from it

**Found by** models testing the core and the clients.

**How it showed.** After one `switch` on three cells, a cell went on naming the old model and made no more corrections. Protocol 1 skipped every timestamp, HTTP gave
flows by the old tap, and after a recut records had 353 or 250 of 300 buses.

**Cause.** A replica keeps solvers, encoders and decoders by the hash of its cell's model. That hash covered the cell's rows, but not the whole that they are cut from, which
the encoder names and takes its positions from. A change outside the halo left the hash alone, so the old encoder went on. The tests missed it because on 300 buses every
halo covers nearly everything.

**Fix.** A cell's hash also covers the whole model's hash and the cell's number. It is never stored or sent, so no format changes. Keying only the solvers by the whole's
hash would have left five other caches with the same mistake.

**Test.** `test_a_switch_reaches_a_cell_that_is_far_from_it` in `tests/cluster/test_cells.py`, on a chain of 60 buses.

**Cost.** Every cell rebuilds its solvers and decoders at every change, as a site of one cell always did.
