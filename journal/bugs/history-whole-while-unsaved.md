# `history` was called whole while estimates waited where no store heard

**Found by** a model testing the core.

**How it showed.** `history` exited with 0 and lacked hundreds of published estimates: when a new cell's estimators were cut from the stores; when all were killed while they handed over a backlog; and when two returned beside three that were cut off.

**Cause.** With fewer than three estimators to ask, a read doubted only the time from 12 s before the newest saved estimate, and nothing if there was none. But estimates aren't saved in order, and the stores forgot an estimator's account with its link.

**Fix.** While a store has three accounts of a cell, it notes how far nothing waits, and writes that down every second. With fewer, a read doubts from there on too. With no such note and no estimate, it doubts wherever the model has that cell.
A store that has stood still notes nothing until its links have been tested.

**Tests.** `History.SaysThatItLacksWhatWaitsAtReplicasThatTheStoresDoNotHear` and `Saving.HistoryIsNotWholeWhileNoEstimatorHasBeenHeard`; both fail without the fix.

**What failed.** A note that lagged by 15 s and was written every 10 s doubted more than `History.MarksWhatAPowerCutEverywhereMayHaveCost` allows.

**What is left.** A correction that is made over 9 s after its timestamp can be missed, if it has waited under 2 s when the accounts end, and newer estimates are saved after that. That is [fixed since](late-correction-missing-untold.md).

**Cost.** Two more syncs a second at each store. If no store has the note, all of history is in doubt until three estimators are up.
