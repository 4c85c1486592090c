# `model activate` undid a saved `station add`

**Found by** a model testing the operator's tools.

**How it showed.** One administrator staged a model, another added one station and removed another, and the activation said Saved. The new station was out, and the removed one was back.

**Cause.** Edits go into the active and waiting models, not into staged ones, and the check for rivals goes by what `activate` saw.

**Fix.** `activate` compares the stations in force with those at the model's latest staging, and refuses if it would undo a difference. `rollback` is exempt.
Carrying the edits over was dropped: an operator can't stage, and the model would no longer be the one that was tried in shadow.

**What failed.** A tester got past the first version with a model that only waited for its time, and with a station that was removed and added again.

**Test.** `test_a_staged_model_undoes_no_station_that_was_added_or_removed_since`.

**Cost.** Such a model must be staged again.
