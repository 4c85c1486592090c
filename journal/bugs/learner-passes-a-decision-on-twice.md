# A gateway's learner could pass a decision on twice

**Found by** the fuzzer of agreement messages, whose check had been loosened to allow it.

**How it showed.** A vote from the far future, and then true heartbeats, made the learner deliver a decision again.

**Cause.** The vote raised its floor, and it forgot all below. The heartbeats then looked like a fresh start, and lowered the floor.

**Fix.** It forgets only below a floor that has held for a second, and a fresh start keeps what was delivered. The fuzzer's check is strict again.

**Test.** `Learner.PassesOnNoDecisionTwiceAfterAVoteFromTheFarFuture`.

**Cost.** After a site is started afresh, a gateway that stayed up skips the last 17 s of false timestamps when their true time comes.
