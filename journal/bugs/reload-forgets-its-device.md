# A reloaded agent forgot its device's clock and address

**Who found it.** A model testing the fixes for devices and agents.

**How it showed.** A slow reload cleared the remark of 60 frames whose clock was 100 ms ahead. A reload while the name server was silent kept the station out of 826 estimates, and marked its prompt frames.

**Cause.** The new process got the sockets and the time since which they were unread. It lacked the last frame, by which waiting ones are dated, so each got the whole pause as its doubt. And it looked the device's name up before it read the socket.

**Fix.** The last frame's times and the device's numeric address are handed over too. That alone left the test failing: held frames go on after the newest, so they are now dated back from it. A reload from release 0.4 or earlier hands over neither.

**Tests.** `test_an_agents_slow_reload_clears_no_wrong_clock`, and `test_inside_reload` in tests/cluster/test_names.py.
