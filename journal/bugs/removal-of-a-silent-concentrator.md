# `roster remove` took a concentrator's silence for an empty disk

**Who found it.** It was the admitted rest of an earlier fix, which waited 15 s and warned.

**How it showed.** A concentrator with waiting frames was killed, removed and started again. The stores never took its frames.

**Cause.** A status that lacked the word `spooling` counted as no frames, also when it was only an error. So one that died while the command waited was removed at once too.

**Tried and undone.** On a site with plain devices, the command refused unless the concentrator itself had said that no frames wait, or `--force` was given. The test passed. But removing a dead concentrator as the manual of 0.4 says then failed, and so did the shared case `dead_machine_returns remove`. A refusal needs evidence that frames wait, such as estimates that used frames which the archive lacks. That wasn't built.

**Rejected.** Letting the stores take a removed node's frames would undo the revocation.

**Fix.** The frames are still on the disk, and only somebody's word for them is lacking. The node's own is worthless: the stores can't tell a machine that returns from one that was stolen, and plain frames have no signature. So `roster salvage` lets an administrator hand the files' frames to the stations' present concentrators, which spool and save them as their own. The stores' rules and the revocation are unchanged. It serves after `roster replace` too, and refuses a banned node's files.

**Cost.** It is a step by hand, which `roster remove` names. There are two new messages.

**Tests.** `test_the_removal_of_a_concentrator_that_is_down_loses_no_waiting_frame` now has that step, and first checks that the returned node saves nothing by itself. The other is `test_only_an_administrator_salvages_frames_and_none_of_a_banned_concentrator`.

**Left open.** Frames in the `held-*` files belong to whole streams whose configuration was in doubt. Only a reader of that device can judge them, and the command doesn't take them.
