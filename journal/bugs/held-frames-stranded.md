# Held frames were stranded when a stand-in took their device

**Who found it.** A model testing the fixes for devices and agents.

**How it showed.** A concentrator restarted while it held 270 frames of a PMU that takes one client. A stand-in took the PMU, and those frames never reached the archive.

**Cause.** Only the same reader's next configuration released held frames.

**Fix.** When a connection fails and no data have come for 5 s, they go to the archive under the last configuration, where any reader's sightings judge them. They stay held too, in case the device comes back with another.

**Test.** `test_held_frames_are_archived_though_a_stand_in_keeps_their_device`.
