# A concentrator with a wrong clock refused and blamed good frames, and one in doubt blamed none

**Found by** a model testing the core, and one testing the clients.

**How it showed.**

- Three machines of five came up first, one of them 5 minutes behind. Its concentrator refused 5,695 frames for good, and their stations let go of them. A step back of all the core's clocks did the same.
- A concentrator that booted an hour ahead went on marking every resent frame `stamp far from now` long after its clock was right.
- While three estimators were down, or in a concentrator's first second, the frames of a device that was an hour behind were archived with no remark.

**Cause.** A concentrator was sure of its clock a second after it reached three estimators, though one may share its machine and all may share a time server. When it wasn't sure, it saved far-off frames unmarked.
And a station's trouble lasted until a slot of the wrong clock.

**Fix.** `ClockTrust` takes the stations' own stamps as a second witness.

- A frame is refused for being ahead only while most of the concentrator's stations agree with its clock. A lone station that is ahead is left unanswered, until its own right frames confirm the clock.
- A frame is marked if they agree, or if the estimators have been heard for a second and the stations don't outvote the clock. Being outvoted counts for a minute, as stations can share a fault too.
- Until then no far-off frame is saved. A station resends it. A plain device's waits at the concentrator, up to 8 MB in all, with its age. So those are no longer lost to a cluster's clock that is behind for under a minute, if two devices say so.
- A trouble that lies in the future is void.

Never refusing an early frame was ruled out: resends go oldest first, so a device that was years ahead for an hour would have starved its later frames.

**What is left.** A cluster that is ahead for over a minute, or whose concentrator has one station, still marks good frames. They are kept.

**Tests.** `tests/concentrator/device_clock_test.cpp`, and `test_a_lone_devices_wrong_clock_is_marked_though_it_is_read_before_any_estimator_is_up` in `tests/cluster/test_devices.py`.

**Cost.** Far-off frames are acknowledged only once the concentrator is sure of its clock.
