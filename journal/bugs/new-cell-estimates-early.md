# A new cell estimated before its model held

**Found by** a model reading the live path, and by models testing the core, the clients and the operator's tools.

**How it showed.** From the moment that a model with more cells was scheduled, `history` had two different records of version 1 for each timestamp.

**Cause.** A cell's view set its first model to hold from slot 0, so that it never had to build an older one. For a new cell that was untrue.

**Fix.** A new cell's first model keeps its slot, and the replica opens no earlier one. If the cut is overruled before its time, the first slot moves out of reach. Two things
followed from that. A replica that has nothing to decide yet counts as ready, or `restart` would wait for it. And a gateway doesn't hold the cell's first estimates behind the
slots before them, which will never be decided. `Retelling` passes over a record whose cell the model of its slot lacks, so old archives read as what subscribers got.

**Tests.** `test_a_running_site_is_cut_anew_into_more_cells`, which had asked only for 100 lines of history; `Cells.TheArchiveDoesNotTellWhatACellSavedBeforeItsModelHeld`.
