# Held frames were read under a configuration that came after the last of them

**Found by** a model testing the fixes of devices.

**How it showed.** A pushing device sends each configuration just before its first frame, and raises bit 10 afterwards. It was edited twice in 11 s. The 90 frames since the bit's fall were exported as 2.04 pu for 1.02, with no remark.
In another run a change of scale was put back, configuration first, and the held frames were 50% wrong.

**Cause.** The sign that began a hold was taken for the next configuration's, unless the held frames had a later one.

**Fix.** They go under both configurations if the hold began within 130 s of another change, and the data never move by the new scale. They are marked if the configuration is as it was, and a PMU that jumped counts two changes.

**Rejected.** Level data alone: the correction of a wrong scale leaves the counts as they were, and each would put a minute in conflict.

**What is left.** A second edit that the data can't show, as of under 5%: `DISABLED_FramesHeldSinceAnEarlierEditAreMarkedAtASmallOne`.

**Tests.** `FramesHeldSinceAnEarlierEditAreNotTakenForThoseOfTheNext` and `HeldFramesAreMarkedIfTheConfigurationThatUndoesTheirChangeComesFirst`, both seen to fail without the fix. The tester's first case passed afterwards; the second has no script.

**Cost.** Such a correction within 130 s of another change, or of a reader's first configuration, puts its held frames in conflict.
