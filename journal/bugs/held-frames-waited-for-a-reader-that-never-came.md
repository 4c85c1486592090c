# A restarted concentrator kept its held frames until it read their device again

**Who found it.** A model testing the day's fixes.

**How it showed.** A stand-in was killed while it held frames, or hung with frames unread. When it came back, the first concentrator had the device again, or a model had moved the station. The frames stayed in `held-*`, and the archive lacked them.

**Cause.** Only a new reader took them from the files.

**Fix.** If the stream has no reader 15 s after the start, it gets one that never dials, and that gives the frames up as any reader does when it goes. The wait lets a restart's drain be undone first, as a real reader can ask for the configuration. A stream that no present model has is found in the earlier models, and given up at once.

**Rejected.** Dialling the device for its configuration could evict its present reader.

**Cost.** Frames that fit only a configuration which never came are archived as undecodable. A start with held frames of a moved stream reads earlier models first.

**Test.** `test_held_frames_are_archived_though_their_concentrator_does_not_read_the_device_again`.
