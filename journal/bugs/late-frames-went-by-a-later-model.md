# Frames that came late went by a later model

**Found by** a model testing earlier fixes.

**How it showed.** Two plain devices swapped stations while their link was congested. About half of each station's frames from the 4 s before were the other device's, with no remark.

**Cause.** A concentrator forgot whose frames a stream had carried 2 s after a model ended, and the new model then served all earlier stamps. Frames that await a configuration are far later than that too.

**Fix.** A stream is bound by every past model that the concentrator holds, and keeps its last eight bindings from before those. A station that has since been removed is admitted again for its late frames.

Going by the stamp alone would have hidden a new device whose clock is an hour behind, as no model of that hour has it. So a stamp that will be marked as a wrong clock goes by the model of 11 s before it was read.

**What is left.** An address that no model has any more is still read for only 2 s longer, and what is on its way or held then is lost. Reading it longer would keep a one-client device from its next reader.

**Tests.** `test_frames_that_are_held_past_a_change_of_model_go_by_their_own` in `tests/lab/devices/test_devices.py`.

**Cost.** None known.
