# `roster remove` stopped waiting for frames at the first failed status request

**Who found it.** A model testing the day's fixes.

**How it showed.** A concentrator was restarted, or paused for 4 s, while the command waited for its files to drain. It was revoked at once with no warning, and a third of the waiting frames never reached the archive.

**Cause.** The wait took an error for a status with no frames. The 15 s and the warning of [the earlier fix](removal-of-a-silent-concentrator.md) applied only before the drain. `restart` had the same mistake for frames that are only in memory.

**Fix.** Every status request of these waits goes through one place, which gives each new silence the warning and 15 s. One and the same answer must say that no frames are in memory and none on disk. A dead machine is still removed, after one wait.

**Cost.** On a site with plain devices, `restart` takes 15 s longer to fail on a concentrator that is down.

**Tests.** `test_a_removal_waits_for_a_concentrator_that_dies_while_its_frames_drain` and `test_a_restart_waits_for_frames_in_memory_though_their_concentrator_pauses`.
