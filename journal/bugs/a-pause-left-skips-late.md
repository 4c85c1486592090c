# A client's pause left its skips late for a whole outage

**Found by** a model testing the clients.

**How it showed.** A subscriber stood still for 4 s, and its gateways died or froze meanwhile. Every skip in its own name was then 3.8 s old, until a gateway came back. Every clock was right. Both libraries did it.

**Cause.** A sample of a gateway's clock that was 2 s old gave way to whatever was read next, though that message had lain in the socket for seconds. Two such samples outlived their links, and outvoted the machine's clock.

**Fix.** A lower sample takes over only once lower ones have been read for a second, and then the best of that second does. What waited in a socket is read all at once. A new link's first sample still replaces an old one.

**Considered.** Telling the clock of the pause that the client already detects. The first message is read before the pause is noticed, and nothing says where the backlog ends.

**Tests.** `test_a_pause_as_the_gateways_freeze_leaves_no_clients_skips_late` fails without the fix, for each library. `GatewayClockTest` has the steps.

**Cost.** A gateway's clock that steps back is followed after 1 to 2 s, where it was 0 to 2 s.
