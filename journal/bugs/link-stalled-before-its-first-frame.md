# A link that stalled before its first frame got a right clock blamed

**Found by** CI, where `test_a_stalled_uplink_gets_no_frame_marked_as_a_wrong_clock` failed once.

**How it showed.** After a stall of 14 s, up to nine frames of a station were archived as `stamp far from now`. That repeated on 8 of 64 sites.

**Cause.** A frame with no timing counted as held up only if its link had carried a right one before. I inferred from the code that these links had carried none, and didn't observe that.

**Fix.** A link's first frame stands for a right one if its stamp is no older than the link. A delay that holds still for 2 s is still a wrong clock's.

**Wrong guess.** That the frames' numbers had broken a run, which gives `time presumed`.

**Tests.** That test, unchanged, shows it only now and then. `HeldUpFrames.ALinksFirstMayBeOneUnlessItsStampIsOlderThanTheLink` has the rule, but passes if the intake never applies it. `DeviceClock.FramesWithNoTimingAreNotBlamedForALinkThatStallsBeforeItsFirst` then fails, with 129 right frames marked.

**Cost.** A wrong clock's first frames on a long idle link wait for their resend.
