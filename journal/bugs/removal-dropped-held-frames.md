# `roster remove` didn't wait for the frames that a running concentrator held

**Who found it.** A model testing the day's fixes.

**How it showed.** A device was edited, and its only reader held its frames for the next configuration. The command removed that concentrator within 7 s, with no warning, and none of those frames reached the archive.

**Cause.** The command waited for `releasing` and `spooling`, and held frames are neither.

**Fix.** It also waits for the new `holding`. That covers a reader's held frames, an earlier process's, and old frames for which the stores have yet to answer. `restart` doesn't wait for it, as held frames outlast a restart.

**Cost.** A removal can take 130 s longer, if a device that pushes sends no configuration. A concentrator of release 0.4 doesn't say `holding`.

**Test.** `test_a_removal_waits_for_the_frames_that_a_concentrator_holds`.
