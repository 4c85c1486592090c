# An outage chose the kind of configuration

**Found by** a model testing the clients and connectors.

**How it showed.** After an outage of 7 s a `udp://` device lost every frame from then on, as its reader stuck on a CFG-1 that lists more than is sent. With `cfg=3` and 5.3 s, 2,400 of 2,400 frames were exported 0.063 pu wrong with no remark.

**Cause.** An unconfigured session goes round the kinds, and can't tell a device that ignores one from a device that is out of reach. The first answer settled the kind for good.

**Fix.** A lesser answer shows that the device is back. The better kinds are then asked for at once, and the stream is started, with its frames held for up to a second. While a lesser kind is in use the better ones are asked for after each routine answer, so a second loss heals too.

Asking for all kinds in one burst was ruled out: a device that takes one command at a time would never hear the last.

**Tests.** `AnOutageDoesNotChooseTheKindOfConfiguration` in `tests/devices/session_test.cpp`.

**Cost.** A device that lacks the preferred kind is first read a second later, and gets one or two more requests every 5 to 10 s.
