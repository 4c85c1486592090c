# Frames that awaited a configuration were lost, or misread with no mark

**Found by** models testing ordinary devices, and the clients and connectors.

| How it showed | Cause | Fix |
|---|---|---|
| A device announced a change, streamed on for 2 s and hung up: 120 frames lost | The session, with what it held, ended with its connection | One session lasts for the reader's life |
| Two PMUs of a pushing PDC changed 30 s apart: all six stations lost those 30 s | Frames before the last sign of a change were dropped | They go on under the old configuration and the new. Exports mark those that read differently. |
| At 120 frames a second, 1,546 held frames were lost, and 3,104 exported 0.092 pu wrong | A concentrator took 4,096 late frames of a device, whatever the rate | The allowance is ten minutes of them |
| A stopped agent lost 20 s of held frames; a reload near an unannounced change left 600 misread | Only sockets were handed over | The file `session` in the spool |
| A push device that set bit 10 at its change was misread for 20 s | A raised bit was taken to mean that the change was still to come | That holds only if the very next frame clears the bit |
| A device that describes itself only while stopped lost 3 s to each edge of bit 10, or was never read | No stop was ever sent, and held frames counted as silence | After an unanswered request, stop, ask and start go together; never to a multicast stream |
| A PMU with its live height in each CFG-3 lost a fifth of its frames at 10 a second | Each height made a new configuration, and a block takes eight | One that reads as the last is adopted at most every ten minutes. Leaving out only the position wasn't enough: a changing name did the same. |
| A push device sent two kinds of configuration in a row: 900 held frames were lost, or misread | They were released under the first | A lesser kind waits a second for a better |
| A flipped bit in a frame's size cost 3 s | The splitter waited for up to 64 KB | A sound data frame within the unfinished one shows the damage |

Frames that fit no configuration are counted in the log, and so are a plain device's that a concentrator can't save.

A first version let held frames that go under two configurations reach the estimators. Of a signed station's copies the first stands, so a correction could have used the misread one. They are now only archived.

**What is left.** With no earlier configuration, as in a concentrator's first minute, or where the frames' size changed in between, those before the last sign of a change were still dropped, for the whole stream; see [the later fix](doubt-with-only-one-configuration.md).
A device that describes itself only while stopped was not yet [stopped for the routine request](unconfirmed-for-too-long.md).
A concentrator keeps no configuration over a restart, so a push device is then out of the estimates until it sends one.

**Tests.** `tests/devices/session_test.cpp`, and `tests/lab/devices/test_devices.py`.

**Cost.** More frames are archived under two configurations, and so marked as conflicts. While an agent holds frames it rewrites `session` every second.
