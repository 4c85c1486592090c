# `roster remove` took a concentrator's silence for an empty disk

**Who found it.** It was the admitted rest of an earlier fix, which waited 15 s and warned.

**How it showed.** A concentrator with waiting frames was killed, removed and started again. The stores never took its frames.

**Cause.** A status that lacked the word `spooling` counted as no frames, also when it was only an error. So one that died while the command waited was removed at once too.

**Fix.** On a site with plain devices, the certificate is revoked only after the concentrator itself has said that no frames wait. Otherwise the command refuses.

**Rejected.** Letting the stores take a removed node's frames would undo the revocation.

**Cost.** A script that removes a dead concentrator of such a site now needs `--force`, or a ban first.

**Test.** `test_the_removal_of_a_concentrator_that_is_down_loses_no_waiting_frame`.
