# Frames that 0.1 stored were scaled twice

**Found by** the developers, by reading.

**How it showed.** A device sent floats in kV, with a CFG-3 scale of 1,000. Release 0.1 ignored that, so its operator put 1,000 in `correction_ratio`. From 0.2 on, those frames exported as 1,000 pu. Removing the correction didn't help, as old frames go by the model of their time.

**Cause.** 0.2 began to apply the scale, to old frames too.

**Fix.** In frames from before the site's upgrade from 0.1, a correction that is near the scale or the angle, and nearer than to none, is taken to include it. Any other is an instrument's, and the scale is applied beside it.
So frames that 0.1 read right are read as it read them, and those that it read wrong stay put right.

**A wrong guess.** This was listed as past a fix, since a model doesn't say what a correction was for. Its size does.

**What failed.** The first rule asked only for "nearer". A model testing it found that a reversed polarity, 180°, is nearer to any angle than to none, so such a channel lost CFG-3's angle.
`FirstRelease.ACorrectionStandsOnlyForThePartOfAScaleThatItIsNear` fails on that rule.

**Test.** `test_frames_of_the_first_release_are_not_scaled_twice`, on an archive that 0.1 writes. It fails without the fix.

**What is left.** A scale within a few percent of 1 can be mistaken for an instrument's error, or the reverse. Estimators apply both from their restart until the correction is removed, as the changelog says.
