# An unannounced rise of a device's rate spoilt its good frames

**Found by** a model testing the clients and connectors.

**How it showed.** A device went from 15 to 60 frames a second with no bit 10. Until its next configuration every frame on a timestamp was a conflict, and 7 frames were lost.

**Cause.** Under the old rate the frames in between are off the grid, and are filed at the nearest timestamp. Stores take two there from each concentrator.

**Fix.** Two short gaps between stamps, after one that fitted the rate, are a sign of a change, and the frames are held. One gap alone may be a clock that is set.

That left the first early frame, which had gone on by then and put one timestamp in conflict. It now waits for the next frame or configuration, so a clock that is set delays one frame by a period.

**Tests.** `FramesThatBeginToComeFasterWaitForTheirConfiguration` in `tests/devices/session_test.cpp`.

**Cost.** A pushing device that does this is out of the estimates until its next configuration.
