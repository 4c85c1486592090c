# `roster remove` loses frames of a publisher that takes over 20 s to answer

**Found by** the developer of [the fix for slow publishers](removal-cut-a-publishers-hand-over-short.md), by reading.

**How it showed.** An STTP publisher took a minute over its metadata. The removal of its only reader exited with 0 before the successor had subscribed, and nobody read the frames in between.

**Cause.** The old reader goes on for a fixed 20 s. The command doesn't prepare the new readers as `model activate` does, or wait for their first frame.

**Still open.** No fix was tried.

**Test.** `test_a_removal_loses_no_frame_of_a_publisher_that_takes_a_minute_to_answer` is expected to fail.
