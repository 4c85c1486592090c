# The last check

## Release 0.6, at b2221afa

A model that didn't write the code recorded clients while nodes failed under load, and held the records against the promises. [The promises](../docs/promises.md#the-last-check) have the main figures. No run lost an acknowledged frame or gave a wrong estimate. Promises about time broke, and some reads doubted more than the manual says. Later commits weren't checked.

### What ran

The scripts aren't in this repository. The checker sees only a record: the simulator's list of frames and acknowledgements, each subscriber's lines, the reads made under faults, and the archive at the end. Ten faults were planted in copies of two runs' records, and it caught each. They were a lost frame, a doubled frame, a gap, another digest, other content, unnamed stations, lost versions, a bus outside its bound, a guessed bus and a lost line of access.

Each site had five machines in three zones, as processes in one network namespace. Packet filters made the cuts, and libfaketime the wrong clocks. A power cut shut down a machine's ext4 file system without a flush, after a second of slow syncs. All files were in memory. Four to seven copies of `watch` ran, with and without differences, and on the small sites one of them was paused every 9 s. Exports, history and `audit --access` were read throughout.

| Site | Seed | Seconds | Faults, in order |
|---|---|---|---|
| 11,000 buses in the storm, at 180,000 frames a second | 7410 | 192 | A machine cut off and frozen, gateways failing in turn, a machine killed, a zone cut off, ten cores for all nodes, two empty disks, every node killed |
| Power cuts, with 12 plain devices | 7401 | 179 | Power cuts of one, two, three and five machines, twice with two disks lost, among slow, stalled, empty and old disks |
| Clocks and cuts, with 12 plain devices | 7402 | 166 | One to five clocks off by 60 ms to an hour, also across restarts, among seven kinds of cut and loss. Then stuttering nodes, and one core for all. |
| Three cells in two groups, with SCADA | 7403 | 206 | Gateways, stuttering, a zone, empty, old and full disks, a restore with `readmit`, one core, every node killed |
| Upgraded from 0.5, with 12 plain devices | 7404 | 181 | `upgrade` under stations and subscribers of 0.5, each machine restarted, a kill, empty disks, a zone, gateways, every node killed |
| Three phases and one path | 7405 | 189 | Stuttering stores and concentrators, slow and stalled disks, a cut, old disks, power cuts with two disks lost |

The large site ran first, while an earlier run's record was being checked. The five small ones then ran side by side, on five or ten cores each.

| Further rules | Full size | Small sites |
|---|---|---|
| An export under faults that exits with 0 has each frame acknowledged before it | 0 of 59,211 | 0 of 903,744 |
| A delivered version is in history, or history says that it may not be | 0 of 15,477 | 0 of 155,484 |
| Every honest frame is archived in the end | 0 of 30,144,701 | 0 of 6,444,401 |
| No forgery is exported as verified | 0 of 3,588,647 | 0 of 737,958 |
| A bus is within its loose bound | 0 of 2,604,996 | 0 of 1,385,822 |
| A line of access that was listed is in each later complete listing | 0 of 112 | 0 of 468 |
| A window reads as complete, unless it was written or backfilled within about 20 s of a crash of most stores, or lies before a restore or the site's start | **2 of 26** | **1 of 124** |

History lacked 31 delivered versions after power cuts of all machines, and 5,549 after the restore. It marked them all as unknown. Plain devices lost 6,519 frames around faults of two or more machines, which is a stated limit.

### What failed

- **A listed line of access was lost** in a trial run at `c9842401`. Three machines' syncs stalled, a user read, and `audit --access` listed that. The other two machines then lost their disks, and the three lost power. Stores answer from memory, so a line is listed before three have synced it. This stays as a limit, and the runs above leave that fault out.
- **The upgrade marked history as unknown**, though the manual says that it stays whole. That happened in both runs, for 2.4 and 3.2 s and at a few single timestamps. No version was missing. The cause wasn't traced.
- **Other doubts were wider than the manual's.** Three windows of frames, up to 47 s before a crash of all stores, read as possibly incomplete and lacked nothing. Stores had been stalled or catching up in between. Two machines that lost their disks about 16 s after a power cut of three left 12 marks of unknown history. Power cuts of one machine and then two others, 7 s after the first one's restart, left 15 s unknown, which the manual allows.
- **A zone's cut cost 19 stations for its whole 4 s** on the upgraded site, so 207 first estimates lacked a twentieth more of the buses. Two machines had lost their disks 17 s before. Those stations, which were of 0.5, may still have been on spares, with both paths in that zone. This wasn't traced.
- **At full size, timestamps were skipped in every phase but the last.** They were 15 of 284 before any fault, 5 at a cut, 10 at a freeze, 28 at a kill, 32 at the zone's cut and 46 at the loss of two disks. After all nodes were killed, the last skip came 28.5 s after their start, while the stores took 42 s to catch up. The machine had no idle core, so the record doesn't divide this between the product and its host.
- **The simulator died of SIGTERM** once without closing its record, because a thread had started before the signals were blocked. That was fixed.

### The overloaded runs

Five more runs shared the machine with builds and tests, so their times aren't judged. Four were of the first four small sites at `2a083274`, with seeds 7301 to 7304, at load averages of 300 to 550. The fifth was the first run at full size, with seed 7400. A mistake in the script's scheduling left a third of the cores to compilers, and its stations left out up to about half of their frames. It skipped 1,922 of 7,727 timestamps, and was repeated with that mistake mended.

All five held every rule of content, over 22,972,394 acknowledged frames. Two ended with a backlog of unacknowledged frames at the stations, so not every frame was archived. After the overloaded restore, history was marked as unknown in spans up to 135 s before the backup. That wasn't traced, and didn't recur on the quieter machine.

### Mistakes of the checker

- It took a station that version 1 had excluded as `not seen to move` for one that was used, and so blamed a correction that named it as missing.
- It wanted complete reads from before a site's first start, and of windows that were being backfilled when all stores crashed. The manual promises neither.

### What the check can't see

- P4 was checked only for buses that no sent reading or zero injection touches, and not by rank. Values were checked at every 31st timestamp, and P3 only for whole stations.
- It didn't apply the benchmarks' test of a usable estimate, nor check that frames which came by t + 170 ms are in a version by the deadline.
- At full size there were no wrong clocks, lost unsynced writes, devices or cells.
- It didn't try separate machines, narrow links, retention, model and roster changes, events, scan states, agents, STTP, HTTP, Python or the console.
- Each fault struck once or twice, so rare failures would be missed.

## Release 0.4, at 802fb35f

A model that didn't write the code recorded clients while nodes failed under load, and held the record against the promises. There was one run on each of three sites. Seeds, faults and sizes were fixed beforehand, and no run was repeated.

Every safety rule of [the history checker](../docs/develop/history-checker.md) held. Two added rules broke: `replay` didn't confirm 13 estimates, and some frames' delays read differently after the upgrade. Each run broke rules of time.

| Promise | Full size | Three cells | Upgraded |
|---|---|---|---|
| P1: one first record for each timestamp, in order | 0 of 149,819 | 0 of 246,734 | 0 of 89,523 |
| P1: a version is the same everywhere | 0 of 479,103 | 0 of 628,931 | 0 of 308,466 |
| P2: an acknowledged frame is archived exactly once | 0 of 46,475,763 | 0 of 3,816,648 | 0 of 4,336,791 |
| P3: a silent station is named | 0 of 2,502,390 | 0 of 326,628 | 0 of 243,776 |
| P3: a frame with a bad signature isn't used | Not tried | 0 of 32,556 | 0 of 20,694 |
| P4: an undetermined bus has no value | 0 of 1,227,825 | 0 of 87,599 | 0 of 87,892 |
| P5: a record comes within 250 ms, through the client library | **1,072 of 41,931**, the latest after 1.0 s | **105 of 77,180** | **27 of 26,493** |
| P6: a bus is within its bound | 0 of 5,017,236 | 0 of 351,386 | 0 of 419,732 |
| No timestamp is skipped [where none may be](../docs/promises.md#under-faults) | 0 of 10,251 | 0 of 7,410 | 0 of 8,214 |
| Estimates resume within 10 s of a restart of all nodes, and keep coming | 5.4 s, but **89 skips after 10 s** | 5.0 s | 4.8 s |
| Estimates are usable, except in a recovery's first 10 s | **8 of 11,953** | **5 of 7,926** | **2 of 8,222** |
| Frames that come within 170 ms are in a version within 250 ms | **112 of 10,253** | 0 of 7,413 | 0 of 8,222 |
| Acknowledgements go on while three stores work | 0 of 9,960 | 0 of 7,413 | 0 of 7,731 |
| An estimate has each SCADA report that is 1.5 s old, or says that it may not | Not tried | 0 of 90,230 | 0 of 50,650 |
| Each event is kept, with the same id and acknowledgement at every gateway | Not tried | 0 of 8 | 0 of 5 |
| `replay` confirms each estimate | Not tried | **13 of 22,116** | 0 of 9,538 |

At full size, records came late while the site lost or regained most of its nodes, and for a second at a change of the model. That change also left most buses without a value at about five timestamps. The 13 estimates that `replay` didn't confirm were right, and today's `replay` confirms them.

### What ran

| | Full size | Three cells | Upgraded |
|---|---|---|---|
| Options of `init` | `--buses 11000` | `--buses 1500 --cells 3 --groups 2 --substations --gateways 7` | `--buses 1500 --gateways 3`, by release 0.3 |
| Seed | 840811 | 840803 | 840801 |
| Attacks | The storm | [The drill's](../tools/history/attacks.toml), with an outage of 40 s | The same |
| Frames a second | 182,000 | 23,000 to 25,000 | The same |
| Seconds under faults | 240 | 135 | 150 |
| Cores | 32 | 20 | 12 |
| Subscribers | 10 | 12 | 9 |

The two small sites ran side by side, and then the large one alone, on an otherwise idle virtual machine. Their files were in memory, so no disk was ever slow. The figures of time therefore don't compare directly with those of 0.3 below, whose attacks and faults also differed. At full size the stations sent up to 0.34 s late, and the recorder's timer woke up to 0.24 s late.

The full-size run was this command:

```sh
python3 -m tools.history drill FOLDER --buses 11000 --seed 840811 --scenario scenarios/storm.toml \
  --faults kill freeze old-disk no-majority kill-all-twice destroy full-disk export damage change
```

The other two used a script that isn't in this repository, which adds faults and rules to the checker. With three cells, a bus split or joined every 10 s and a line tripped every 14 s, through these faults:

1. One node of each role is killed, and then one of each is frozen.
2. Two estimators sleep through SCADA's reports, and wake while all stores are paused.
3. The first gateway and the groups' gateways freeze while the second is killed. Then random gateways stall.
4. Two stores of each group are dead, while a third and an estimator restart.
5. Reports are saved on only three stores while all estimators stand still. Two of those stores are killed, and the third loses its disk.
6. All stores are killed. Meanwhile the first gateway is killed twice, and then the second.
7. Every node is killed twice.

The site of 0.3 changed its model, and then half of its nodes restarted into 0.4 in random order. A new store and a new estimator lost their disks while an old one of each was frozen. The rest restarted, and `meridian upgrade` ran. Then one node of each role was killed, all stores paused, four stores and four estimators lost their disks two at a time, and every node was killed twice. Its three copies of `watch` were of 0.3 throughout. The stations were of 0.4, with `--still`.

### Which promises are checked

| Promises | Checked by |
|---|---|
| P1 to P6, loose bounds, corrections, history's marks, and skips, usable estimates and acknowledgements under faults | The history checker, within [its limits](../docs/develop/history-checker.md#what-it-cant-see) |
| SCADA's reports, events, `replay`, and data from before an upgrade | The added rules below |
| Zones, cuts, clocks, unsynced writes, retention, holds, summaries, backups, roster changes, access, agents, devices, STTP, C37.118 output, HTTP's feeds, Python, the console, flows, frequencies and the status `checked` | Nothing in this check |

One user reported five branches of each cell as invalid and as good in turn, two a second, through each gateway in turn. Each estimate's switching state was decoded from its bytes and held against those reports. To show that this rule can fail, each estimate was also judged as if it were 2.5 s later, which broke it 22,588 and 5,808 times. Another user listed the events at every gateway each second, and acknowledged them. No violation was planted for the other added rules.

| Rule | Full size | Three cells | Upgraded |
|---|---|---|---|
| A confirmed estimate has each report that was saved 1.5 s before | | 0 of 90,230 | 0 of 50,650, most from before the first report |
| A switch doesn't go back and forth | | 0 of 119,590 | 0 of 47,070 |
| No estimate is unconfirmed under faults that allow no skip and stop no acknowledgement | | 0 of 7,413 | 0 of 8,509 |
| An event that was shown is kept, is told once, and keeps its acknowledgement | | 0 of 8 | 0 of 5 |
| Each gateway of the whole grid lists each event alike | | 0 of 24 | 0 of 15 |
| Five seconds of readings, their history and the audit have each line that 0.3 gave | | | 0 of 1,105,207 |
| So does the export of those frames | | | **487 of 114,901** |
| A delivered estimate is in history | 0 of 14,693 | 0 of 23,346 | 0 of 10,227 |
| Reads are complete at the end | 0 of 62 | 0 of 38 | 0 of 42 |
| Nothing is acknowledged without three stores, or decided without three estimators | 0 of 1,140 | | |
| A bus is within its loose bound | 0 of 16,980,759 | 0 of 1,304,647 | 0 of 1,710,857 |
| A first record comes by t + 250 ms on a gateway's raw feed | **572 of 56,950** | 0 of 62,244 | 0 of 25,967 |
| An estimate is usable in a recovery's first 10 s, or under faults past the promises | **22 of 906** | **166 of 12,684** | **12 of 79** |
| No first estimate leaves most buses dark | **15 of 30,780** | 0 of 24,710 | 0 of 24,666 |
| No more buses go dark than before | **3 of 8** | 0 of 6 | 0 of 1 |

The 487 lines were compared with their `delay_ms`. In the one that was looked at, the frame was the same and its delay had gone from 16 to 2 ms. Each store keeps the copy of whichever path reached it first, so the rule asked too much. The checker found every acknowledged frame's bytes in the archive, those that 0.3 stored among them.

At full size, 110 timestamps were skipped in the first 10 s after three stores and three estimators returned, although the first estimate came after 0.3 s. A change of the model in the storm made records up to 0.45 s old for about a second, and caused all 8 unusable estimates and all that left most buses dark.

With three cells, ten lines tripped and eight were told. One tripped while every node was dead, in a span that `events` names as unwatched. The estimates showed the other only once SCADA had reported it, and SCADA's word alone raises no event. A generator of 69 MW tripped untold, under the threshold of 100 MW.

### What replay didn't confirm

Six estimates of one cell came just after one node of each role was killed, and seven of two cells came just after all estimators woke. Each differed at one to three buses.

The first guess was a mixture of steady and unsteady signed currents, which `replay` doesn't try. That was wrong. Nine of the 13 were solved again with the buses printed. None of those buses has a bound, and their voltages agree to within rounding. They were published as `unchecked` with sigmas of 0.0007 to 0.0027 pu, and `replay` makes them `checked` with 0.0003. So the live estimator widened them for a reason that `replay` doesn't reproduce. The likeliest is `BusStates::widen_doubtful_sigmas`, which widens a bus near accused stations only if it is `unchecked`. That status depends on which paths delivered, and `replay` doesn't know those. That was right, and it was worse than the run showed: on a site with one path, `replay` said `differs` for all 30 estimates of an attack.

`replay` now takes the lone paths from the estimate's own record. It then confirmed all 34,943 estimates that the kept site had, those 13 among them. This is the only change of behaviour in the product since the check, which wasn't repeated.

### What the trials found

Eight trials ran on earlier commits, with 120 to 500 buses on one to three crowded cores. One of them ended without a verdict, because three cells didn't fit on two cores. The others lost no acknowledged frame, and their times weren't judged.

| Finding | Outcome |
|---|---|
| A store with an empty disk vouched for SCADA's reports. Under fault 5 above, about 23 estimates lacked saved reports and didn't say so. | Fixed in `cf107080`. The same seed and fault then broke the rule in 0 of 4,730 cases, against 113 of 10,430. |
| A bus split was told as the trip of an idle transformer at that bus, with no fault or attack. It showed on two grids. | Fixed in `ce9fd961` |
| In one trial, two of three bus splits during the attacks got honest stations excluded, and made estimates unusable. Without the attacks, the same splits excluded no station. | Open |
| With only three concentrators, one owned and one dead, `replay` said `frames not saved`. | That is the documented limit. |
| The checker took `ZI7` and `bus 7` for different findings, and a recorder could miss its signal to stop. | Both are fixed. |

Two comparisons were narrowed after a trial of the upgrade. After `meridian upgrade`, the JSON of 0.3's `watch` differs from that of 0.4's `history`, presumably because the older program knows nothing of taps. So there only their digests, authors and counts are compared. And the frames' `concentrator` column is left out, since stores differ in which copy came first.

## Release 0.3, at bf9ec937

A model that didn't write the code recorded what stations, subscribers and operators sent and got while nodes failed under load, and held the record against the promises.
There was one run on each of three sites. The seeds, faults and limits were fixed beforehand, and no run was repeated.

No acknowledged frame or Saved change was lost, no held span was deleted, no version differed, and no bus was guessed or outside a bound.
The check was not clean. One window of the archive went on reading as damaged, and every run broke rules of time, the full-size one by far the most.

### Method

The recorder and the rules are those of [the history checker](../docs/develop/history-checker.md). A script that isn't in this repository added faults and rules to them.
Every node was the unchanged program, in its own process. All ran on one 32-core AMD EPYC virtual machine: the two small sites side by side, and then the large one alone.

| | Full size | One cell | Three cells |
|---|---|---|---|
| Buses, stations, concentrators | 11,000, 3,200, 40 | 1,500, 436, 6 | The same |
| Seed | 810811 | 810801 | 810803 |
| Cores | 32 | 13 | 19 |
| Layout | A trial site | Six network namespaces as machines, two in each of three zones, each with its own bundle | The same |
| `retention_s` | None | 45 | 45 |
| Seconds under faults | 380 | 230 | 240 |
| Subscribers, all recording | 10 | 9 | 12 |

W was 80 ms. The attacks were [the drill's](../tools/history/attacks.toml). On the small sites its outage of a tenth of the stations lasted 25 s, and came again for 20 s about every 80 s.

The full-size site had the drill's ten faults, and one more after the third. That one made a hold and moved a tap, destroyed and replaced a store and an estimator, and added and removed a gateway.

The small sites had these, in order. A cut drops packets silently, both ways.

1. A machine is killed just before a tap's time, and a model is activated while it is down.
2. A machine is frozen for 16 s, over a rollback.
3. A machine is cut off for 20 s, over a tap.
4. Two machines go back to copies of their disks from before a tap.
5. A zone is cut from the other two for 14 s, over a tap. Then two holds are released.
6. Two zones are cut apart for 8 s. Then a zone is killed for 10 s.
7. Three stores are killed and three estimators frozen. Then one store's disk is full, and then all are.
8. A store, a gateway and a concentrator are added, and a machine is killed at once.
9. A concentrator, a gateway and a store are removed. At once two machines are destroyed, a tap moves, and both are replaced.
10. Every node is killed twice, while a tap waits for its time.
11. A frozen machine is replaced, and its old processes are woken.
12. Bits flip in two stores and an estimator. Then two machines are destroyed for good, and the archive is read from the three stores that are left.

Throughout, one user put a hold on three windows of every four, each 10 s before retention would take it. Another exported young, nearly expired and old windows, and read history.

| Added rule | The planted violation that it noticed |
|---|---|
| An export under faults that exits with 0 has each frame that was acknowledged before it, and none has a frame twice | A frame left out; a frame doubled |
| History under faults that exits with 0 has each version that was delivered 2 s before, with its digest | A version left out; another digest |
| No young or held window is deleted | A read that calls a young one deleted; a hold claimed for one that retention did delete |
| Each estimate names the model of its time | The older model, one timestamp too long |
| Each Saved change is in the audit at the end | One left out |
| The roster has the added nodes and not the removed, which exit | A removed node listed |
| `replay` across a model change doesn't differ | None was planted |

The violations were planted in copies of each run's own record. The first three rules apply only to the small sites.

### Results

Each figure is the number of cases that broke a rule, of those checked. With three cells, a timestamp counts once for each cell.

| Rule | Full size | One cell | Three cells |
|---|---|---|---|
| An acknowledged frame is in the archive | 0 of 69,910,934 | 0 of 4,359,851 | 0 of 4,561,337 |
| No frame is there twice | 0 of 69,910,934 | 0 of 4,359,946 | 0 of 4,562,120 |
| Nothing is acknowledged without three stores | 0 of 720 | 0 of 720 | 0 of 2,160 |
| Reads are complete at the end | 0 of 96 | **2 of 44** | 0 of 46 |
| An export under faults has each acknowledged frame | | 0 of 6,824,855 | 0 of 7,225,635 |
| History under faults has each version | | 0 of 14,539 | 0 of 46,063 |
| No read finds a young or held window deleted | | 0 of 108 | 0 of 116 |
| One first record a timestamp, in order | 0 of 233,010 | 0 of 123,178 | 0 of 406,175 |
| A version is the same everywhere | 0 of 829,233 | 0 of 460,722 | 0 of 1,436,779 |
| A correction has every frame of the version before | 0 of 3,419 | 0 of 3,705 | 0 of 14,116 |
| A delivered estimate is in history | 0 of 25,083 | 0 of 10,851 | 0 of 38,186 |
| History is unknown only around a fault | 0 of 1 | **1 of 2**, [a false alarm](#mistakes-of-the-checker) | 0 of 21 |
| Nothing is decided without a majority | 0 of 420 | 0 of 420 | 0 of 420 |
| A station that sent nothing is named | 0 of 6,252,272 | 0 of 532,024 | 0 of 1,497,915 |
| A frame with a bad signature is not used | 0 of 49,652 | 0 of 31,929 | 0 of 108,764 |
| An undetermined bus has no value | 0 of 2,799,404 | 0 of 266,525 | 0 of 302,511 |
| A bus is within its bound | 0 of 7,464,500 | 0 of 763,047 | 0 of 781,477 |
| A bus is within its loose bound | 0 of 28,580,708 | 0 of 2,587,678 | 0 of 2,820,220 |
| An estimate names the model of its time | 0 of 75,088 | 0 of 42,578 | 0 of 87,178 |
| A Saved change is in the audit | 0 of 11 | 0 of 39 | 0 of 41 |
| `replay` doesn't differ | 0 of 18 | 0 of 117 | 0 of 397 |

Every other rule of safety held too. On each small site retention deleted 8 windows, the two released ones among them, and kept the 21 or 22 that were held.

| Rule of time | Full size | One cell | Three cells |
|---|---|---|---|
| A first record by t + 250 ms, at a gateway | **2,955 of 96,484** | 0 of 38,780 | **36 of 124,452** |
| The same through the client library | **7,124 of 66,870** | **13 of 38,790** | **318 of 136,560** |
| No skip where none is allowed | **668 of 17,496** | 0 of 6,875 | **8 of 22,554** |
| No skip from 10 s after a majority returns | **469 of 2,794** | Not reached | Not reached |
| An estimate is usable | **210 of 19,510** | **25 of 6,881** | **366 of 22,571** |
| The same in a recovery's first 10 s | **75 of 874** | **15 of 422** | **23 of 1,373** |
| No first estimate leaves most buses dark | **418 of 50,689** | **135 of 20,643** | **4,341 of 74,950** |
| No more buses go dark than before | **3 of 8** | 0 of 3 | **6 of 9** |
| What came by t + 170 ms is in a version by t + 250 ms | **2,019 of 16,797** | **20 of 6,881** | **430 of 22,572** |
| At most 15 are skipped or unusable when a zone or two machines fail | | **1 of 9**: 17, at two old disks | **1 of 27**: 54, at a zone's cut |
| Acknowledgements go on | **4 of 17,200** | 0 of 11,274 | 0 of 35,478 |
| A correction reaches everyone who isn't told of missing it | 0 of 16,956 | 0 of 6,347 | 0 of 19,379 |
| Estimates resume within 10 s | 0 of 2 | 0 of 2 | 0 of 6 |

At full size the calm phase and the first four faults cost no skip. The skips that broke a rule came while stores caught up or took a backlog, while four exports ran, and at the model change just after. The latest estimate was 2.5 s old.

The stations shared the nodes' cores. They sent up to 0.27 s late on the small sites and 1.05 s late on the large one, which by itself leaves first estimates dark. The recorder's own timer woke up to 23, 41 and 430 ms late.
The machine's host took 3.4% of the processor time during the small runs, and 0.1% during the large one. The record doesn't divide the lateness between the product and the machine.

#### The window that read as damaged

With one cell, bits flipped in a running store's segments, and 6 s later two other stores were destroyed. That is three stores, one more than is promised.
The store repaired all but one block. After 60 s it still had `three_copies` false, and both `export` and `history` of that window exited with 3 and spoke of damage. They lacked no acknowledged frame and no delivered estimate.

By the segments' indexes, the block is the one that holds history's marks of a power cut. The damaged copy was an earlier form of it, and all three stores held a later one. With two stores gone, [only the very same block will do](../docs/develop/stores.md#damage).
This was seen once. The cause is read from the files, and wasn't tested. The same faults left no such window with three cells.

### Mistakes of the checker

The check ran a copy of `tools/history` with the first two of these mended, and with a larger cache. The repository's copy still has all four.

- It reads history from 5 s before the first record, but a correction can be of an older timestamp. That gave a false "not in history" in a trial run. The copy reads from 17 s before.
- Its export begins a quarter of a slot early, in the window before. If retention has deleted that one, a held window seems deleted. The copy begins at the slot.
- It wants a long mark in history to reach its fault. With one cell, retention had deleted the window in between. The estimators' logs show that the mark was the power cut's, from 14.5 s before it, as documented.
- It wants a correction to name no station as missing that the version before didn't. That fails if the twin never had a frame that the author excluded for its signature, though no used frame is lost. It showed twice, in a trial run.

### Trial runs

The script was prepared on the earlier commit `10571c49`, on 100 to 300 buses and four crowded cores. Two of seven runs were ended early for overload. None of the rest lost an acknowledged frame, and their times weren't judged.
In one of them three cells had too few cores, so that stores stayed behind and steps timed out. History then lacked 1,313 of 72,315 delivered versions, and marked all of them as unknown, mostly by whole windows. The cause wasn't found. Estimates that wait for longer than the retention time are the first thing to try.

### What the check can't see

- All that [the history checker can't](../docs/develop/history-checker.md#what-it-cant-see), but for cuts. A killed process loses no unsynced write, and no clock was wrong.
- Separate machines, delay between zones, slow or lossy links, and 150 subscribers. At full size: cuts, retention, several cells, and adding or removing a store or concentrator.
- Rare failures. Each fault struck once or twice, at victims that the seed chose.
- Windows that retention deleted, beyond what was read while they were young.
- A model that really differs. The changes were to sigmas, and to a tap by millionths, so that the simulated grid still fitted. No station was added or removed, and no cell was cut anew.
- Which model was due between a concentrator's coming or going and the next tap.
- The promises that these clients don't use: HTTP, the console, Python, agents, plain devices, C37.118 output, access, upgrades and the tools for files.

### The results, promise by promise

| Site | Size | Load | Layout |
|---|---|---|---|
| Full size | 11,000 buses, 3,200 stations, 40 concentrators, one cell | About 167,000 to 186,000 frames/s for 380 s | A trial site on 32 cores |
| One cell | 1,500 buses, 436 stations, 6 concentrators | About 22,000 to 26,000 frames/s for 230 s | Six network namespaces as machines, in three zones, on 13 cores. Retention is 45 s. |
| Three cells | The same | The same, for 240 s | The same, on 19 cores |

All three ran on one 32-core AMD EPYC virtual machine, with W = 80 ms, under attacks, and with 9 to 12 subscribers. The stations shared those cores, and at times sent over 200 ms late. So the figures of time don't tell how separate machines would do.

Only release 0.2 was checked on separate machines, and its figures are labelled so. That check had 11,000 buses in one cell and in three, the storm, 150 subscribers, and 24 virtual machines in three sites 8 to 16 ms apart round trip.

#### The six promises

Paths are under `tests/`. `world` is the seeded simulation. Each promise is checked for each cell.

| Promise | Test | In the last check | Beyond it |
|---|---|---|---|
| P1 One first record a timestamp, in order, across resumes too | `gateway`, `client`, `world` | Held | Skips, but no estimates, go back in time after every node has started with its clock ahead. |
| P1 A correction follows its first record, with a higher version | `gateway/cells_test.cpp`, `client`, `world` | Held | |
| P1 A version matches its digest, and is the same for every subscriber, in both protocols and in history | `agreement`, `wire`, `gateway/cells_test.cpp`, `world` | Held | **Does not hold** if most estimators lose their disks while their clocks step back, and no node or station contradicts them |
| P1 An estimate shows its own timestamp's state, and a correction has every frame of the version before | `replica`, `world` | Held | |
| P1 Nothing is decided without three estimators | `agreement`, `world` | Held | |
| A correction reaches each subscriber, or it is told how many it missed | `gateway` | Held | The count is a lower bound of what it lacks at that moment, but for a 1 after most estimators restart. **Protocol 1 has no corrections** over several cells. |
| Frames that came by t + 170 ms are in a version by t + 250 ms | `replica`, `gateway/sequencer_test.cpp` | **Missed in 12% of timestamps at full size, 0.3% with one cell and 1.9% with three** | **Release 0.2 on separate machines missed 1.6% with one cell, and 1.0% with three** |
| Later frames make corrections for 10 s | `replica` | Corrections came. Whether every late frame made one wasn't checked. | They come as fast as the author can solve them, and not under overload |
| P2 An acknowledged frame is archived once, and survives two machines; reads are then complete | `store`, `world` | Held for all 78.8 million frames that were checked. **With one cell, one window went on reading as damaged** after damage at one store and the loss of two others, though it lacked none of them. | Reads now go by receipts, and `store/losses_test.cpp` has a scripted form of that case. |
| P2 Nothing is acknowledged without three stores | `store`, `world`, `cluster/test_faults.py` | Held | A trial site keeps all three on one machine, and `doctor` can't see two virtual machines on one host. |
| P3 A station that sent nothing is named; a frame with a bad signature isn't used, nor exported as verified | `estimation`, `frames`, `archive`, `world` | Held | Without the MAC secret, `forward` relies on the concentrators' check. |
| P4 An undetermined bus has no value | `solver`, `estimation` | Held | Holds. A bus that may have been cut off unseen is `contested`. |
| P5 An estimate or a reasoned skip by t + 250 ms | `gateway`, `client`, `world` | Every timestamp had one. **Through the client library 11% came late at full size, by up to 2.3 s; with one cell 0.03%, and with three 0.2%. On a gateway's raw feed 3%, none and 0.03% did.** | The deadline is the `deadline_ms` that is set. **A subscriber that reads slowly gets estimates up to 2 s late, with no skip. One with a wrong clock and a single gateway can get records late.** On separate machines, release 0.2 had none late through the library, and **230 of 285,930 on the raw feeds of three cells**. |
| P6 A bus is within its bound, or its loose bound | `estimation` | Held | Holds under its assumptions. **It doesn't under a time error that all stations share, or a wrong signed channel that nothing checks, as after an unannounced change of its scale. A short circuit, or a trip that no reading shows, can leave a bus outside its loose bound.** |
| A lost cell is skipped by itself | `gateway/cells_test.cpp`, `world/cells_test.cpp`, `cluster/test_cells.py` | Held | |
| A Saved change stands, and a model holds from its timestamp | `changes`, `cluster/test_model_changes.py`, `cluster/test_roster_changes.py` | Held | The rest of the manual has the exceptions |
| Retention deletes nothing that is young or held | `store/retention_test.cpp`, `world/holds_test.cpp` | Held with one cell and with three. The full-size site had no retention time. | |
| All of this holds at 82,000 buses, in cells | `audience_bench` | Not tried | **Does not hold**: every timestamp is skipped |

#### Under faults

`cluster/test_faults.py`, `cluster/test_throttled.py` and `world` hold these on small sites. The middle three columns are the last check's. With three cells, a count is the worst cell's and a share is of all.

| Fault | Promised | Full size | One cell | Three cells | Release 0.2 on separate machines |
|---|---|---|---|---|---|
| One machine is killed, frozen or replaced, or one store's disk is full | No skip | None, nor with an old disk | None, nor when it is cut off | **Up to 3 as it restarts**; none when it is cut off | None, nor when it is starved, slow or throttled, or has its clock stepped |
| Two machines lose their disks | No skip | **30** in one of two tries | None | None; **2** when they return with old disks | None |
| Full stores get room again, four exports run, disks are damaged and the model changes, one after another | No skip | **638 in 72 s** | None, without the exports | None, without the exports | |
| Nodes are added and removed | No skip | None, for a gateway | None | None | |
| All of those | Every estimate is usable | **1.1% are not** | **0.4% are not** | **1.6% are not** | **0.2% are not with one cell, and 14% with three** * |
| The same | Acknowledgements go on while three stores work | **4 timestamps waited over 2 s**, as full stores got room | Held | Held | Held |
| A site is lost for 10 s, and returns | At most 15 skipped or unusable | Not tried | None | 14 | Held with one cell; **121 to 224 unusable** with three |
| One site is cut from the other two, and the model changes meanwhile | The same | Not tried | 4 | No skip, but **54 unusable** | Held with one cell; **127 to 144** with three, mostly skips |
| Two sites are cut from each other, and the third sees both | The same | Not tried | None | None | Held with one cell; **22 to 51** with three, mostly skips |
| Three replicas of a cell are frozen, and only two stores run | Skips say why; estimates are back within 10 s, and stay | Back in 0.6 s, but **102 skips after the first 10 s** | Back in 0.3 s | Back in 0.2 s | Held with one cell; with three, **15% were then unusable** |
| Every node is killed, twice | Estimates are back within 10 s, and stay | Back in 5.4 s, but **367 skips after the first 10 s** | Back in 4.8 s | Back in 4.9 s | |
| A store restarts, or all do | It catches up | Within 46 s | Within 8 s | Within 9 s | Within 28 s |

\* Most lacked the stations of one simulator's machine, which was sending late. The record doesn't show that for the rest.
