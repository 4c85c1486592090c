# A damaged length ended a file of frames

**Found by** a model testing the connectors. One flipped bit in a `waiting-*` file lost about 590 frames, with nothing in the log.

**Cause.** The reader took a length that pointed past the end for a torn write. So did the readers of held frames and of unsaved estimates. Damage to the one record with a configuration also lost all its frames in that file, at agents too.

**Fix.** All four readers share one search for the next sound record, and a spool writes each configuration with more than one frame. Earlier releases read those files unchanged. Damage that covers every copy of a configuration still loses its frames in that file.

**Test.** `PlainFrames.DamageToALengthOrAConfigurationCostsOneFrame`, and its like in `HeldLogTest`, `DiskSpoolTest` and `History`.

**Cost.** Each file has one or two more copies of each configuration.
