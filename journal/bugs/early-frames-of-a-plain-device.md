# A plain device's frames that were stamped ahead were dropped

**Found by** a model listing the known bugs.

**How it showed.** A device whose clock was 3 s ahead had nothing in the archive.

**Cause.** Such a frame is left unanswered until its time has come, and a plain device doesn't resend.

**Fix.** The concentrator keeps it, with its age, and saves it with its remark when it is due. What it can't keep is counted.

**What was left** is in [far-off-stamps-not-archived.md](far-off-stamps-not-archived.md) and [waiting-frames-lost-at-restart.md](waiting-frames-lost-at-restart.md).

**Tests.** `test_frames_that_are_stamped_ahead_are_archived` in `tests/lab/devices/test_devices.py`.

**Cost.** Up to 8 MB at a concentrator.
