# A twin corrected an estimate from other frames than its author had

**Found by** a model that read the live path. It was first reproduced in the seeded simulation, for this fix.

**How it showed.** A concentrator gave a timestamp's author and twin different frames of an unsigned station with one path. Another station was late, and the author died. The twin's version 2 lacked a frame of version 1, and named no rival.

**Cause.** The twin checked only that it had some frame from each station that version 1 used. A record doesn't show which.

**Fix.** Whoever solves a version that lacks a station tells the other four which it lacks, and a digest of the rest's readings. Another replica corrects that version only if its own readings of those stations have the same digest.
The digest is of decoded values, as two paths may give one frame different configurations, and in single precision, as processors round differently. It is made while the solver runs.

**Test.** `Estimators.TheBackupMakesNoCorrectionFromOtherFramesThanTheAuthorHad`. Without the fix, the forged timestamps get a version 2.

**Cost.** One message, once the upgrade is finished; until then the old check stands. If the frames differ and the author is gone, the timestamp gets no correction.
