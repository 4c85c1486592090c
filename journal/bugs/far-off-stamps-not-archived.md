# Frames whose stamps were far off weren't archived

**Found by** the project's own list of known issues.

**How it showed.** A device that was over a minute ahead, or over 30 days behind as after a GPS week rollover, had nothing in the archive.

**Cause.** The archive files a frame by its stamp, and takes only recent ones.

**Fix.** Such a frame is filed by when it was made, and its delay is 65533. It is moved by whole seconds, so frames keep their spacing and both paths agree. The bytes and the proof are untouched. A moved frame is no reading where its slot has a frame of its own, or a concentrator could put any signed frame in conflict.

**What didn't do.** Using the old mark, 65534. Stores take frames with it as a witness of the time, so a cluster that was a year ahead would have confirmed itself, and retention would have followed.

**What is left.** An agent's frames are moved only once most of its concentrator's stations agree with that clock. Until then they stay in its spool. At first those that were too old went on to be refused, which a model testing the fix showed on a site of two stations.

**Tests.** `FramesWhoseStampsNoArchiveTakesAreFiledByWhenTheyWereMade` in `tests/concentrator/device_clock_test.cpp`, and the first test of `tests/lab/devices/test_readers.py`.

**Cost.** A new value of a stored field, behind the upgrade's gate.
