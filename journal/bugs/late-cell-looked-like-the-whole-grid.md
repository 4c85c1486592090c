# One cell's first version looked like the whole grid's

**How it showed.** While two cells were on different models, `history` gave records of version 1 with one cell's buses and no cell marked as skipped.

**Cause.** The cell of the other model follows in a record of its own, marked `late`, which listed only that cell.

**Fix.** Every record of first versions in history accounts for every cell that was asked for.

**Test.** `Recut.TheArchiveTellsEachPartUnderItsOwnModel`.
