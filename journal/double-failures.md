# Two ordinary failures at once

## The problem

No fault of one machine cost a timestamp, but a second, quiet one spoiled seconds of them. The judge hid that, as an estimate owed nothing to a frame that had left for a dead concentrator. From 250 ms after a concentrator is struck, it now owes the frames of every station that lists a working one (`bench/rig/outages.*`).

`tests/world/double_failures_test.cpp` lays the seeded world out as five machines in three zones, with 16 stations at 60 frames a second. It counts the timestamps that are skipped, that lack a station (thin), or that lack over a tenth of them (dark). The real runs had 100 or 300 buses on four cores, once each, and their figures before are a tester's of release 0.5.

| Failure | Seeded, before | Seeded, after | Real, before | Real, after |
|---|---|---|---|---|
| Two machines of different zones freeze or lose power | 159 or 160 of 160, in all 8 pairs | 6 to 15, in 32 runs | 3 to 8 s | 10 of 486, frozen and unpowered |
| A zone is lost after a machine elsewhere has flapped | 159; 160 | 0; 0 | 186 to 325 | 0 of 306 |
| One disk stalls for 8 s while a zone is down | 224; 230 | 0; 0 | 254 | 0 of 570 |
| Three disks stall for 8 s | 223 | 0 | 240 | Not run |

Each row has its own cause and its own change.

## A spare that stands by

The limit is set by the receipts, which come every 50 ms. A station can't know of a silence much before two are overdue, and then needs a round trip to see that the spare is any better. That is 7 or 8 timestamps. A handshake would fit into the other 7 on a quiet site, but not when 500 stations make theirs at once.

| Option | Finding |
|---|---|
| Send every frame on three paths | Half as much again of the concentrators' work and the estimators' reading. Not built. |
| Keep an ordinary idle link | It gets 20 receipts a second on the stream, which is half as many again, and dearer ones. Not built, but it is what a concentrator of 0.5 does for a newer agent. |
| Connect, and say no hello until it is needed | Each return to rest would take a handshake, and a concentrator of 0.5 hangs up at a check. Not built. |
| **Say hello, and then ask to stand by** | Chosen. The concentrator drops the link's state and keeps the connection. A check every 4 s is two messages, where a station's frames and receipts are 640. |

The move must not feed an overload, in which every path is slow. So the station calls both paths and the spare, and moves only if the spare alone answers.

The first rule took one answer and a head start of 25 ms. `Tempo.AStarvedRegionShedsReceiptsKeepsItsPathsAndRecovers` showed that to be wrong. Where all concentrators run for 1 ms in every 38, a spare's answer can slip through just before a stall that they share. The spare must now answer twice, and a station whose receipts have lately been far apart waits longer before it calls. The first version also dialled spares straight after a restart of all concentrators, which another test forbids. They now wait 10 s after an outage.

To send the second call straight after the first answer saved about one timestamp, and failed the starved region's test again. It was dropped.

### At larger sizes

| Stations | Two machines freeze, in calm | Spoilt |
|---|---|---|
| About 290, at 60 frames a second | 75 stations lose both paths. | 12 timestamps |
| 873, at 20 a second, on four crowded cores | 171 do. | 7 timestamps, which is 0.35 s |
| 3,200, at 60 a second | 739 do. | **471 of 486.** 598 stations were back within 0.5 s, and the other 141 took up to 7.8 s. |

The last row is a miss. The freeze came 8 s after the nodes were ready, when every estimate still lacked some station. The 141 took as long as a station with no spare does. At that time any hiccup began a station's wait for its spare anew, so that is the likely cause, and the wait now adds up. The first two rows are from after that change, and the third wasn't run again.

### What it costs

By count, 3,200 stations have 3,200 more connections and handshakes, and send and get 1,600 more messages a second, beside about 500,000. At 1,100 buses, where each concentrator has its full 80 stations, three alternating pairs of runs gave these figures. The cost wasn't measured in pairs at full size.

| | With no spare | With it |
|---|---|---|
| The four concentrators' cores | 0.26; 0.29; 0.27 | 0.26; 0.30; 0.30 |
| The stations' cores | 0.35; 0.40; 0.36 | 0.36; 0.41; 0.40 |
| The largest concentrator, MB | 63; 62; 62 | 67; 67; 67 |

## Zones

A replacement used to be the next on the list. It is now the one that shares fewest machines, and then fewest zones, with the other path. The first two on the list stay the operator's choice. A shunned concentrator still comes last even if it is the only one in another zone, since an overloaded one fails again as soon as its stations return. It is then the spare, so the zone's loss costs what two machines do.

## Stalled disks

A horizon needed three estimators' disks, or three memories and three stores' disks, and on five machines those are the same disks. But disks matter only when most estimators start together, and such a start reads four of them. So two disks beside three memories are enough. `models/power_cut.pml` checks that with any crashes and no clock, and finds a missed horizon with one disk.

It also finds one if only three are read, which is `meridian resume`. If both disks were those of the dead, that start rests on the clock and the stations, as it already did when every holder had lost its disk. One old disk among four can now have the same effect, where it took two.

**A stall of all disks stays a limit.** Take a power cut at noon with sound disks. And take a stall from noon, with 30 s of votes from memory, then a power cut, and a start with clocks and stations that are 30 s behind. The disks and clocks are the same. The first must resume within 10 s, and the second must wait 30 s or give a version two contents. To keep 60 s on disk would make every restart of all nodes wait that long.

## A narrow link

A gateway sent its whole backlog, so on half a link every estimate came after the client's own skip. It now looks every 0.3 s at how many of its bytes the subscriber hasn't acknowledged. If the link is over three quarters of a deadline behind at three looks in a row, moves, and isn't gaining, the gateway sends only what that link's rate will bring in time. A link that has only stalled still gets everything.

| Half the bandwidth, from 3 s on | Before | After |
|---|---|---|
| Seeded, 60 frames a second | None in time | At least 40%, and none late |
| Real, two gateways behind one link, 30 a second | Not run | 91 of 240, and none late. The first came 4 s after the link narrowed. |
| Real, two gateways, 10 a second | Not run | 23 of 80, and none late |
| Real, one gateway, 10 a second | 0 of 80 | 36 of 80, of which 22 were marked `overdue` |

At 10 a second, one record takes 200 ms of the 250 to cross half a link, so the last row is near the limit. Real links miss the 40% by their headers, the skips' own bytes, and the time that it takes to find the link out and drain it.

The gateway's part alone gave 1 of 80 with two gateways, because the client kept asking the other one. It now stays while its gateway sheds, unless that falls silent or a new standby has appeared.

Three mistakes took healthy links for narrow ones, and only storms at full size showed them. The lag at first included the estimate's own lateness. A word of the time that was unacknowledged was put down to the record before, which for one estimate a second is a lag of a second. And the kernel counts a preview's seals, which the gateway didn't.

## A model that is activated in the storm

It didn't reproduce. A renamed station at 1,000 buses and a removed channel at 11,000 each left no timestamp dark or skipped. At full size the five timestamps after the change were 65 to 104 ms old, against about 62 before. That is one run of each. The earlier report had records that were 0.45 s old, so a shortage of cores is the likely cause, and nothing was changed.

## Not done

Last words aren't sent with the frames, so a distant zone that is lost while stations are late still costs too many skips. It changes what an estimate may claim, and so needs paired grades.

## More slack for two machines

The seeded test spoilt up to 15 timestamps, which is its limit. A station takes each step of its roll call only as a frame leaves, so a wait of 10 ms between its two calls often cost a whole timestamp. That wait is now 3 ms, and the first call comes after 75 ms of silence in place of 105.

That exposed a bug. If the routine check of the spare crossed the roll call, one answer came after the move, and put the spare back to rest for a second. One seed of 32 then spoilt 75 timestamps. An answer now counts only if the station is waiting for one.

| Pairs in different zones | Runs | Spoilt: mean | Most |
|---|---|---|---|
| Before | 32 | 11.6 | 15 |
| Now | 64 | 9.6 | 13 |

`overload_bench two-machines --seed 8 --calm 8 --seconds 6` then ran once at 11,000 buses, with 19 of 32 cores busy. The freeze spoilt 13 timestamps, of which 6 were skipped and 2 unusable, and the machines' return spoilt 4. Every frame was saved. A loss of power wasn't tried at that size.

When all disks stall, the skips now say so. A gateway tells that from the heartbeats: a majority hear each other, and yet their horizons have run out.

With a whole zone down at 300 buses, the stations' backlog grew by about 8% of their output. We take it that some stations list only one concentrator outside that zone, and so keep their frames for want of a second acknowledgement. That wasn't traced.

## Where each row stands

| Failure | Latest result | Target |
|---|---|---|
| All nodes stall for 0.5 s | Not measured again. `all-stall` has never run to its end. | Not shown at full size |
| Two machines freeze or lose power | Frozen, at 11,000 buses: 13 spoilt. Seeded, both ways: at most 13. | Met for a freeze |
| A zone is lost after a flap | Seeded: within its limit. At 300 buses, earlier: 0. `zone-after-flap` hasn't run. | Not shown at full size |
| One disk stalls while a zone is down; all disks stall | Seeded: no skip; estimates stop, with the true reason. `disk-and-zone` and `all-disks` have no result. | Not shown at full size; missed by choice |
| A distant zone is lost while stations are late | Not measured, and nothing was built. | Missed |
| A subscriber has half its bandwidth | Earlier: 29 to 45% | Not measured again |
| 1,000 subscribers reconnect | Earlier: served in 2.6 s, with no skip | Not measured again |
| Half the cores | [40% usable, none unusable or late](half-the-cores.md), before two pieces were taken out | Missed |
| A fault, an island and a bend | Not measured again | Not shown |
| A model is activated in the storm | Earlier: none dark. `model-in-storm` hasn't run. | Not measured again |
