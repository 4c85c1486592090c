# A new model lost the frames of a slow STTP publisher

**Who found it.** The model that fixed the hand-over at `drain`, by reading.

**How it showed.** A publisher took 10 s over its metadata. A model that gave its stations another concentrator, or moved them to that publisher, left a gap in the archive.

**Cause.** The next reader began at most 5 s before the model, and the last one let go 2 s after it.

**Fix.** A publisher serves any number of readers, so they may overlap for long. The next begins 45 s ahead, and the last reads on for 20 s.

**Rejected.** Waiting for the successor's first frame, as a drain does. The stores take a former concentrator's frames for only 30 s, so it would have gained little.

**Cost.** The publisher has more subscribers for about a minute.

**What is left.** A model that is activated at once still leaves a gap if the publisher takes over 24 s, or if it is another publisher, which nobody could dial sooner.

**Test.** `test_a_new_model_loses_no_frame_to_a_slow_publisher`.
