# Stores that had forgotten a hold gave leave to delete it

**Found by** a model testing the core.

**How it showed.** A hold was Saved on three machines while two were cut off. The cut healed just as two of the three came back on empty disks and the third was down. The four
stores had no change among them, gave each other leave, and deleted about 1,700 of 4,500 held frames for good.

**Cause.** "All but two of the stores include a holder of each saved change" is true only of stores that have forgotten nothing. Any node that had compared changes with enough
others gave leave, also one that had just started.

**Fix.** A store gives leave, and counts itself, only once it is sure: after a leave from sure ones, or after hearing every store. That is the rule that frames already had.
Estimators no longer count.

**Dropped.** Going by a store's own catching up of frames. Full stores may not catch up until something is deleted, so neither would ever happen.

**Test.** `Holds.StoresThatHaveLostAHoldGiveNoLeaveToThoseThatNeverHadIt`.

**Cost.** Nothing is deleted while three stores are down, however many the site has; nor after all have restarted, until all have been up together.

**Left.** Estimators that come back on empty disks in the same way use the model from before a Saved `switch`, until a node that has it returns.
