# `forward` sent filler at changes of the site, and `output` stopped for good after a new authority

**Found by** a model testing the clients and connectors.

**How it showed.** Filler for a timestamp after `roster add`. Filler for good after a new key, if only concentrators were in reach. Invalid frames for good, from both commands, at the first change after `authority renew`. Once, bit 10 with no change.

**Cause.** In that order: every link whose list of stations changed was closed at once. Concentrators gave users no changes. `Desk` read the authorities only at its start. And the first configuration of each station was announced for a second, though nobody could have had an earlier one.

**Fix.** An outdated link stays until its successor is served. Users may read changes from a concentrator, and `forward` asks those that it reaches in turn: they are signed, so one can only withhold them. `Desk` reads the authorities again before it calls a change forged. Announcements end as it begins to listen.

**What didn't do.** The known test had begun to pass at times, as had the shared drill. Nothing had been fixed: a redial on loopback is often quicker than a frame. The new test delays each `connect`.

**What is left.** The cause of the one bit 10 is inferred from the code; it wasn't seen again.

**Tests.** The two tests of `forward` in `tests/lab/devices/test_readers.py`, and `tests/output/forwarding_test.cpp`.

**Cost.** A handshake a second at one of its concentrators.
