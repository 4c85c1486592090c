# A frame's clock was judged by when it arrived

**Found by** a model testing the clients and connectors.

**How it showed.** A device behind an agent was 18 s ahead, and rightly refused. Once its clock was put right, the refused frames were resent as time caught up with their stamps, and used: a bus was
`anchored` 1.39 pu off. The other way round, a stalled uplink, a stalled agent, or a clock that went wrong after an outage had thousands of good frames archived as `stamp far from now`.

**Cause.** A concentrator knew only when a frame arrived. It took a live frame to be new, and gave a resent one the verdict on whatever the station had sent in the last second.

**Fix.** Each frame carries its age, and `judge_stamp` compares its stamp with the time at which it was made.

- An agent notes when it read each frame, on the machine's boot clock, keeps that in its spool, and tells it with every sending. A plain device's held frames keep their times too.
- Ages are kept, never verdicts or times of day. So a wrong clock on the agent's machine does no harm, and frames that came while the cluster's clock was behind are found right when they are resent.
- A frame can also wait in the link. `AgeGauge` sees that by the gap between the two steady clocks. A steady clock that has stood still looks the same, so a frame that is wrong only by that reckoning is left to be resent.
- `PauseWatch` dates frames that waited in a socket while their reader stood still, by the frame before.
- Stations that tell no times (older agents, the simulator, other makers' devices) number their frames in order. A concentrator remembers when it saw which number ahead of its time, and such a frame stays wrong.
- A concentrator that isn't yet sure of its own clock used to save a far-off frame with no mark. It now leaves it to be resent.

**What didn't do.**

- Refusing a frame that is ahead at once: it may be the cluster's clock that is wrong, and the frames would be lost.
- Letting the agent judge by its own clock: that often comes from the same receiver as the device's.
- The site's upgrade gate for the new messages: an agent's bundle doesn't carry it, so that old agents can read the bundle. The agent offers timing with a wish that older concentrators take for an ordinary one,
  and the spool's new record is one that older agents pass over.

**What is left.** Nothing tells the age of a resent frame of a station with no timing, if that connection never saw it ahead; it shares the verdict on the live frames, as before. Such a station's frames that wait over 10 s in
a stalled link are still marked. After a reboot ages rest on the machine's clock. A leap second in the middle of an outage should make the frames before it seem a second ahead; that wasn't tried.

**Tests.** `tests/concentrator/device_clock_test.cpp`, `tests/devices/pause_watch_test.cpp`, and `test_frames_that_were_ahead_stay_marked_through_an_agents_restart` in `tests/cluster/test_devices.py`.

**Cost.** 17 bytes a frame on an agent's links, and 38 in its spool. If an agent's steady clock stands still for over 0.25 s, as a paused virtual machine's can, its frames go by resend for about 3 s.
