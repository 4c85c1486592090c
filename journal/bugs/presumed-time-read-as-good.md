# A time that was only presumed was exported as good

**Who found it.** A model that compared the manual's limits with the promises.

**How it showed.** A clock was an hour wrong during an outage of its station's link, and the resent frames got no remark. That took a station that tells no times, or an agent whose machine shared the error through a whole boot. By the same arithmetic, a leap second during an outage made good frames a second early, and so unusable.

**Cause.** A frame of unknown age could only be good or wrong.

**Fix.** A new verdict, `time presumed`, is usable like `late`. An agent says when no concentrator bore out a boot's clock. For a station with no times, a resent frame is good only if its stamp and number follow on from a live frame's. A frame that is a second early across the end of June or December is presumed too.

**Rejected.** A remark on every resent frame with no age would doubt the backlog of every outage. `time unconfirmed` would make a blackout's frames unusable if the agent booted twice.

**Cost.** The code 0xFFF9 and the standing 6, after the upgrade. Such a frame's delay isn't kept. Good frames get the remark if their station tells no times and paused during the outage.

**What is left.** Such a station's error of under 0.25 s during an outage gets no remark. Nor does any error if its device is off, and the concentrator has never had a live frame of it. A first version marked those too, and so marked a whole good backlog that went to a spare.

**Tests.** Three of `DeviceClock`: the two with `OnlyPresumedRight` in their names, and `ALeapSecondDuringAnOutageBlamesNoClock`. No real leap second was tried.
