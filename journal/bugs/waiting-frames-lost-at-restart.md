# A plain device's frames that waited for a clock were lost at a restart

**Found by** a model that tried to break the fix for frames that are stamped ahead.

**How it showed.** A device was 12 s ahead, and its two concentrators were restarted in turn. All 20 frames of a span were in no archive.

**Cause.** Such frames wait until their time has come, and others while the concentrator's clock is in doubt. Both waited only in memory, and for longer than a rolling restart takes.

**Fix.** They are also appended to files, a new one every 5 s, with when they were read. A file goes once the stores have answered for all its frames. The next process judges them anew; after a reboot, by the cluster's time at which they were read.

**What wouldn't do.** Filing them at once by when they were made needs no disk. But it takes a clock that is sure, and a PDC whose stations are all ahead keeps that in doubt for a minute after every start.

**What is left.** If the concentrator's own clock was the wrong one and it reboots, the frames are kept but marked, as a model testing the fix showed. Devices that were wrong, and are put right during the reboot, leave the same files. `DISABLED_ThoseThatWaitedForAWrongClockAreNotBlamedAfterAReboot` shows it.

Two ways out were weighed, and not built. Believing the stations over a clock that nothing had compared would export that second case as good. Dating the frames by the machine's clock after the reboot helps only if that is still wrong alike, and would clear a device that is 1 s ahead whenever a machine boots 1 s slow.

**Tests.** `ThoseThatWaitForAClockOutliveTheirConcentrator` in `tests/concentrator/plain_frames_test.cpp`, and `test_a_rolling_restart_loses_no_frame_of_a_device_that_is_ahead`. Both were seen to fail without the fix.

**Cost.** A write for each such frame, and a sync a second while there are any. A power cut loses the last second.
