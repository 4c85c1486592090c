# `roster remove` took a concentrator's silence for an empty disk (open)

**Who found it.** It was the admitted rest of an earlier fix, which waited 15 s and warned.

**How it showed.** A concentrator with waiting frames was killed, removed and started again. The stores never took its frames.

**Cause.** A status that lacked the word `spooling` counted as no frames, also when it was only an error. So one that died while the command waited was removed at once too.

**Tried and undone.** On a site with plain devices, the command refused unless the concentrator itself had said that no frames wait, or `--force` was given. The test passed. But removing a dead concentrator as the manual of 0.4 says then failed, and so did the shared case `dead_machine_returns remove`. A refusal needs evidence that frames wait, such as estimates that used frames which the archive lacks. That wasn't built.

**Rejected.** Letting the stores take a removed node's frames would undo the revocation.

**Test.** `test_the_removal_of_a_concentrator_that_is_down_loses_no_waiting_frame`, an expected failure.
