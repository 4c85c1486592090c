# The console's History trusted a frequency that two cells disagreed on

**Found by** a model testing the clients.

**How it showed.** Live said "60.000 Hz, contested". History of the same moment, with one cell's correction in place, said "59.000 Hz, checked".

**Cause.** The console put the corrected cell's frequency in the place of the joined one.

**Fix.** In an area that other cells share, the correction's frequency is `contested` if the joined one was, or if the two differ.

**Test.** `test_history_keeps_a_frequency_contested_through_one_cells_correction`, which failed without the fix.

**Cost.** Such an area stays `contested` in History even where the correction ended the dispute, since the console doesn't have each cell's own first value.
