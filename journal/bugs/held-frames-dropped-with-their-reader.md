# Frames that awaited a configuration were dropped with their reader

**Found by** a model testing the clients and connectors.

**How it showed.** A one-path device announced a change and gave no configuration for 9 s. Its concentrator was drained, and 61 frames were in no archive, with no line in the log. A model that dropped the address did the same.

**Cause.** A concentrator that stopped reading a device destroyed the reader, whatever it held.

**Fix.** Held frames first go on under the last configuration, as guesses. The log counts those that don't fit it.

**What is left.** Those can't be stored, as nothing can read them.

**Tests.** `HeldFramesThatAreGivenUpGoOnAsGuessesOrAreCounted`, and `test_held_frames_outlast_a_model_that_gives_their_station_another_device`, which failed before.

**Cost.** They are marked `unknown configuration` unless another reader has them. If that one has them under a new configuration, they are conflicts.
