# One bad sector in a summary's file stopped the whole restore

**Found by** a model testing the backup's first fixes.

**How it showed.** With a read error in one file of summaries, `restore --machine` exited with 1 and removed all that it had staged.

**Cause.** Those files were copied by a call that throws, unlike the rest of the backup.

**Fix.** Tables are copied in parts, with zeros for a part that can't be read. An unreadable index gives way to its spare.

**Test.** `test_a_restore_goes_on_past_summaries_that_cannot_be_read`.
