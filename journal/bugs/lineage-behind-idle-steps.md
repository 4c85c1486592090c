# Estimates became unreadable after switchings that changed nothing

**Found by** a model testing the core.

**How it showed.** After 225 `switch` commands that restated a position, `history` said that the estimates named a model which the site doesn't know.

**Cause.** Solvers are kept by the model's hash, so estimates carried the lineage of the first model with that hash. A lineage is solved for up to 224 missing steps. When that failed, the search gave up before it had tried the slot's own model.

**Fix.** It tries the slot's own model, and a thorough search goes on to the likely others. That mends existing archives too.

**Test.** `Changes.AModelIsFoundByALineageFromBeforeManyStepsThatChangedNothing`.
