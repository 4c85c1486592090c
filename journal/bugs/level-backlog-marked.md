# A backlog that drained at its own frame rate was marked as a wrong clock

**Found by** a model testing the clients and connectors.

**How it showed.** After 25 s of outage on a thin uplink, 123 to 167 of 1,500 good frames were `stamp far from now`.

**Cause.** Readers take a second of delays of the same whole number of seconds for a clock that is behind. A backlog's delays were assumed to fall.

**Fix.** A concentrator that knows that a frame waited stores no delay in that band, but the first past it. It does so too for a resent frame with no age that is over 10.5 s late, as so wrong a clock is marked in another way.

**What wouldn't do.** A flag in the stored delay. Every value is in use in older archives, so some of those would be misread.

**What is left.** Such frames can still be `steadily late`, which they were. A station that tells no ages can still be marked in a backlog's last 10 s.

**Test.** `NoWaitInASpoolIsStoredLikeAClockThatIsSecondsBehind` in `tests/concentrator/device_clock_test.cpp`, seen to fail without the fix.

**Cost.** A stored delay of a second or more can be up to 0.22 s too long.
