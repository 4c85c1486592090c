# Misread frames were forgotten before a configuration could mark them

**Found by** a model testing the clients and connectors.

**How it showed.** A pushing device changed its scale unannounced, and its next configuration was lost: 500 rows were wrong with no remark. A device that describes itself only while stopped never answered the routine request, with the same result.

**Cause.** Only 65 s of frames were kept for that, and older ones were dropped without a word.

**Fix.** 130 s are kept, as of held frames. A device that hasn't answered for a minute is stopped, asked and started in one go. If frames are still too old when a change shows, the log counts them.

**What is left.** Two lost configurations in a row. Holding the frames when one is overdue would silence for good a device that describes itself only as it starts.

**Tests.** `AnUnannouncedChangeIsMarkedThoughAConfigurationIsLost` and `ADeviceThatAnswersNoRoutineRequestIsStoppedOnceAMinute` in `tests/devices/session_test.cpp`, both seen to fail without the fix.

**Cost.** Twice the memory and disk for those frames, if configurations are that rare. A device that is slow to start again can skip a frame once a minute.
