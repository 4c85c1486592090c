# Full disks, or a stale stop mark, hid lost estimates

**Found by** a model testing the core.

**How it showed.** With every machine's disk full, restarting the estimators one at a time lost 217 of 1,566 published estimates, and `history` exited with 0. And after the manual's recovery from clocks that were a day ahead, a power cut left no mark.

**Cause.** What the spool had no room for was only in memory, and a mark needed the same room. The file `stopped` kept a horizon from the false future, which covered every later start.

**Fix.** The file `unkept` is made at the start and written in place. It has the span of overdue estimates and marks that are only in memory, and the next start records that as a gap. `stopped` is removed once it has been used.

**Tests.** `History.MarksWhatFullDisksAndARollingRestartHaveCost` and `History.TakesAStopInGoodOrderOnlyForTheNextStart`.

**What is left.** Those estimates are still lost: there is nowhere to keep them. The span is marked even if another replica saves them all later.
