# One damaged block was recorded as a loss, as it had a frame that was never saved

**Found by** seed 55 of `World/Seeds.KeepEveryPromise`, once another fix had moved its timing.

**How it showed.** After power cuts, one store's block had a frame that had reached no other. A bit of it flipped. Reads of the window were incomplete for good, though three sound stores had all that was saved.

**Cause.** Damage was a loss unless some store had a block at least as large. That stood in for knowing whether other disks had been lost.

**Fix.** A store [now knows that](third-fault-written-off.md) for damage that it has found since its start. With no third fault, any sound block of that station and window will do.

**A wrong guess.** The new rule for third faults seemed to be the cause. It had counted none.

**Test.** `Losses.AreNotMadeOfADamagedBlockWithAFrameThatWasNeverSaved` fails without the fix, as does that seed.

**What is left.** The false loss stays if the store restarts between the find and the verdict, or if no other store has any block of that station and window.
`test_a_damaged_block_of_which_nothing_was_saved_is_no_loss` shows the second. That rule was kept as a guard against a lost disk that nobody noticed.

**Cost.** None.
