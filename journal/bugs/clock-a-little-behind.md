# A clock that was a little behind was exported as good

**Found by** a model listing the known bugs, and one testing the clients and connectors.

**How it showed.** Half a second behind, it had no remark. Exactly a second behind, it had none after an agent's outage, after a hold, or in a block's first second.

**Cause.** Readers go by the stored delay. They marked only whole seconds, and a wait in a spool or a hold hid those.

**Fix.** A delay that holds still for a second, at over the site's wait and 0.15 s, gets the remark `steadily late`. It is no objection, as an honest chain of PDCs looks the same. A frame that was already that late when it was read is stored with that lateness, without its wait. A block that has only just begun is judged by what it has.

**What didn't do.** A detector at the concentrator would need a second of frames before it could mark the first, and runs of its own for live and resent ones.

**What is left.** Smaller errors; `trend`, which has no remarks; and the resent frames of stations that tell no times. An agent's crystal is allowed 100 ppm, so an outage of two hours hides a second.

**Tests.** `AnOutageDoesNotHideThatOneIsALittleBehind` in `tests/concentrator/device_clock_test.cpp`; two tests of late stations in `tests/archive/query_test.cpp`.

**Cost.** Slow links get the remark too.
