# A stalled link, or a cluster that stepped ahead, got good frames marked

**Found by** the project's own list of known issues.

**How it showed.** `stamp far from now` on the frames of stations that tell no times after a 14 s stall, and on all frames a minute after the cluster's clocks had stepped ahead.

**Cause.** A live frame with no timing was taken to be new. And stations could outvote a concentrator's clock for only a minute.

**Fix.** A frame that seems behind, but whose stamp goes on from the last right one as its sequence number does, is left to be resent. If the delay then holds still for 2 s it is a clock after all. And `ClockTrust` remembers the last time that the stations bore out: while they keep that time, frames are judged by it and saved.

**What didn't do.** Having the simulator tell times would have passed the known test, and fixed nothing for older agents. `BackfillGoesStationByStation...` then failed, as less of a long backlog was left at its fixed moment. It now checks all eleven long backlogs at the moment when the short one is done.

**What is left.** See [what can't be known](what-c37118-cannot-tell.md).

**Tests.** `FramesWithNoTimingAreNotBlamedForAStalledLink`, `OneWithNoTimingThatStoodStillIsMarked` and `NoFrameIsBlamedWhileTheClustersClockIsAheadForLong` in `tests/concentrator/device_clock_test.cpp`.

**Cost.** None known.
