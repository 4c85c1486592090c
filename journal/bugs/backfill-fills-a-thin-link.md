# Backfill kept a station on a thin link out of the estimates

**Found by** a model testing the clients and connectors.

**How it showed.** On a link with three times the room that its live frames take, a station was missing for as long as its spool drained.

**Cause.** Credit went by the concentrator's load alone, at up to 2,000 frames a second, and live frames queued behind it in the network.

**Fix.** `LinkPace` lowers a station's credit while its live frames use up over half their slack, and raises it slowly. It is the concentrator's, so older agents gain too. It never goes below a quarter of the best that the link has carried, since frames can be late for other reasons.

**What didn't do.** The first version judged only frames that had arrived, and allowed three credits on their way. It built a queue of 2 s, and 104 of 300 frames were still late. A frame that is overdue now counts too.

**What is left.** The first credits are full, so live frames are late for a few seconds.

**Tests.** `BackfillKeepsNoStationOnAThinLinkOutOfTheEstimates` in `tests/concentrator/intake_test.cpp`.

**Cost.** At most 200 frames are on their way to a concentrator, which limits backfill over long round trips.
