# A restarted concentrator split its held frames by today's model

**Who found it.** A model testing [the fix for frames that waited for a reader](held-frames-waited-for-a-reader-that-never-came.md).

**How it showed.** Four stations shared a stream, whose only reader was killed while it held frames. A model removed one station and moved another. The reader came back 35 s later and dropped those two stations' frames, with no word in its log.

**Cause.** Only a stream that no present model had was looked up in earlier models. Any other got the models at hand, which go back 30 s or three changes. So a changed `pmu=` also gave old frames to the wrong station. Two more gaps were of this kind. A stream kept only eight old bindings, even while it held frames. And the frames that had come just after a move went by a binding without the moved station.

**Fix.** `read_stream_histories` gives each stream with left frames its stations from the oldest frame's stamp on, and replaces the lookup for moved streams. It unpacks a model once for all streams. A moved station stays in for 30 s, as the stores take its frames for that long and would leave later ones waiting. No old binding is dropped while frames are held.

**Cost.** A start with held frames that are older than the models at hand first reads the models since. If a device's stamps are years behind, that is all of them. This wasn't timed.

**Limit.** On a stream that it still reads, a returning concentrator may leave out a moved station's frames from after the move. Those are its new readers' to save.

**Tests.** `test_held_frames_go_by_their_own_model_though_a_shared_stream_has_changed_meanwhile` and `test_frames_that_were_held_just_after_a_move_outlast_a_long_absence`.

**A wrong guess.** The second test first gave its station two paths. A list is filled up to two more than the paths, so with four concentrators the station never moved.
