# Bugs of devices and their links that are still open

A model that compared the manual with the promises found all of these.

**A thin link's station misses estimates as its backfill begins.** The link's pace starts at 100 frames an interval. A start at 6, growing by 30% an interval, still left 82 late frames where the test allows 14. It also broke two tests of how credit is shared, so it was undone. The concentrator learns of the queue too late; the station would have to pace itself by its own socket.

**A compromised concentrator can fill the stores.** No code was tried. Its frames look like those of an honest device of 8 KB, or like an honest backlog, and a store can't see a station's real gaps. A reserve for live frames would only postpone the end, and would stop honest backfill on disks that retention keeps nearly full. A cap needs the model to state each station's frame size.

**A concentrator's secret and a station's credential keep a MAC station out.** No code was tried. A tag for each concentrator changes the stations' protocol and every bundle. The same credential can also simply take the station's links away.

**Stations miss estimates at a new certificate.** No code was tried. A node has one link for each peer, so the old link ends before the new one carries frames.

**`forward` sends filler at a new key on a very slow link.** No code was tried. It fetches changes over a new connection each time, and should use its taps' links.
