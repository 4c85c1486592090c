# `roster remove` revoked a concentrator that was still reading a slow publisher

**Who found it.** A model testing the day's fixes.

**How it showed.** An STTP publisher took 10 s over its metadata. The removal of its only reader lost 5 s of frames.

**Cause.** A concentrator that loses a publisher's stations reads on for 20 s, but its status didn't say so, and the command went ahead. A drained one even let go as the model took effect, before those 20 s began.

**Fix.** It says [`holding`](removal-dropped-held-frames.md) while it reads any stream that no model gives it any more. From 2 s before a model takes a publisher away, it keeps that reader whether it is drained or not.

**What failed.** The status alone didn't help, as the reader had gone by then.

**Cost.** The removal of a publisher's reader takes 20 s longer.

**Left open.** The command doesn't prepare the new readers as `model activate` does. By reading, a publisher that takes well over 20 s still loses frames.

**Test.** `test_a_removal_loses_no_frame_of_a_publisher_that_is_slow_to_take_a_successor`.
