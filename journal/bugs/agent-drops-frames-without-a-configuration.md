# An agent dropped sound frames whose configuration was lost

**Who found it.** It was the admitted rest of [an earlier fix](lost-configuration-drops-a-spool-file.md).

**How it showed.** Both copies of the configuration in an agent's only spool file were damaged, and the device was renamed. The archive got none of the frames that the test looked for.

**Cause.** Unlike a concentrator, an agent couldn't put them under a guess, since each frame's proof covers its configuration.

**Fix.** It sends them under its device's present configuration, marked as a guess, and proves them anew. It leaves out their sightings.

**Cost.** Up to 1,024 proofs each time that such a file is loaded.

**Test.** `test_an_agent_keeps_a_damaged_files_frames_though_its_device_has_been_edited`.
