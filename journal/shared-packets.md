# Shared packets

**The problem.** The first run at 82,000 buses asked each stations' machine for 160,000 packets a second. Plain UDP between two such machines was answered in full up to 120,000, and queued at 180,000. With eight frames to a packet they passed three times the frames, until bytes set the limit at about 550 Mbit/s.

**The choice.** Sealed datagrams are laid end to end in one packet. Nothing about a seal changes, so no new cryptography needed an argument, and a forged wrapper can only cut out datagrams that must still open.

| Question | Options | Chosen |
|---|---|---|
| When does a packet leave? | After a short wait, which shares more; or at the end of the loop's turn | The turn. Any wait is age. |
| How long is it? | The path's MTU; 1,472 bytes; 1,200 | 1,200. A tunnel that drops large packets silently would pass the small probe and then lose frames. It holds six frames, and a millisecond seldom has more for one concentrator. |
| How does a station know that it may? | The site's release; a probe | A probe, sent both ways. An agent's files can be older or newer than a concentrator's program. |
| How does an agent get frames to share? | Several devices on one loop; several stations of one stream | One stream. Separate devices' frames seldom arrive in the same turn. |

Only the chosen ones were built.

**What it gains.** Over loopback with an MTU of 1,500, on a busy 32-core machine. No packet was fragmented.

| | A packet for each frame | Shared |
|---|---|---|
| 320 stations: UDP packets/s, both ways | 48,900 | 10,900 |
| The same against nodes of release 0.3 | 42,100 | 45,700: it falls back, and every frame was acknowledged |
| 640 stations, two runs of 8 s: the concentrators' cores | 0.88, 0.82 | 0.60, 0.59 |
| The simulator's cores | 1.03, 1.04 | 0.68, 0.72 |
| Median age, ms | 41.3 (void: the stations were late), 27.3 | 30.5, 26.1 |

A third of the concentrators' cost goes, which real stations with links of their own would not save. So the simulator shares only when asked, and the headline figures are without it.

**Parts.** `--part` took every Nth station, so each machine talked to every concentrator and had little to share. It now takes a block in the order of concentrators. Two checkers had the old rule written into them, and would have graded the wrong stations.
