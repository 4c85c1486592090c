# Frames that were read under a stand-by kind of configuration were never marked

**Found by** a model testing the clients and connectors.

**How it showed.** A device sent kilovolts, and said so in its CFG-3. After a hang-up it gave that 9 s later than its CFG-2. 100 frames were exported 1,000 times too small, with no remark.

**Cause.** Each CFG-2 confirmed the frames before it, and the CFG-3 was asked for right after one.

**Fix.** For 130 s a lesser kind confirms nothing. When the better one comes, the frames go under both.

**Rejected.** Keeping the last CFG-3 if the CFG-2 agrees with it in layout. A device that was replaced by one without CFG-3 would be misread for good.

**What is left.** They are misread live, and stay unmarked if the CFG-3 takes over 130 s.

**Test.** `ALesserKindConfirmsNoFrameWhileTheBetterMayStillCome`, seen to fail without the fix.

**Cost.** In those 130 s an unannounced change marks all frames since the kind was taken up, and so can a scale that the two kinds round differently.
