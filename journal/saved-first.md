# A frame is saved first, and a reader lets go only on evidence

## The problem

Release 0.5 listed seven ways to lose a plain device's frames. Four had one cause: a frame that awaited its configuration lived in a store of its own, `held-*`, with its own rules for moves, restarts and removals, and each rule had a gap. The other three came from a reader that let go of a device on a guess or a timer. None of this code ran in the seeded simulation, because it owned sockets and timers.

## Two properties

`devices::Network` now stands between a reader and its machine, and the simulation has devices behind it. The properties were written first, and run on 0.5's logic with only that change. The second client of 0.5 was left out of that run. It changes nothing for a device that takes one client, but makes the second row too high for the third of the seeds whose device takes several.

| Property, 40 seeds | 0.5 | Now |
|---|---|---|
| Every frame that a concentrator has had for a second is archived, under edits, moves, cuts, deaths and one salvage | 12 seeds lost 1,333 frames | None, of 60 seeds |
| No device is unread while its reader runs, under cuts and hang-ups | 37 seeds lost 1,814 frames | None |

A first sweep of the new code failed two seeds, and the wrong guess was a PDC's reordering. The test had handed salvaged frames to a concentrator that was still cut off, where the real command waits for an answer. The run of 0.5 had that fault too, so about two of its 12 seeds may be the test's.

## What a held frame is saved as

| Option | Outcome |
|---|---|
| At once, under the last configuration, for the sightings to judge | This was the first plan, and wasn't built. After an announced edit, up to a minute of misread values would be exported as good until the next sighting, and as conflicts after it. Every jump of a phasor in a PDC's stream would also be stored twice. |
| After 0.1 s; as a guess after a sign, and under the sightings on a new connection | Chosen. A device that answers costs no copy. Readers drop a guess once a better copy exists, so exports give what 0.5 gave. |
| Raising the stores' limit from 8 KB to 64 KB for frames that fit nothing | Rejected on paper. Five stores' blocks must fit in one message of 32 MB, and one block would have been 34 MB. |
| Pieces of 4 KB, one for each of the stream's stations | Chosen. Guesses may take only half of a block, or they would use up the room of the good copies that follow. |

Three things were not in the plan:

- With no configuration there is no time base. Under a fixed one, a second's frames crowd into a few timestamps, and the stores' cap refuses them. The least power of two or ten above every fraction so far crowds them by two at most.
- A rate that has risen crowds the old configuration's timestamps in the same way, so those frames go whole too.
- The queue for released frames was to go. It stays, for second copies only: a minute of a large PDC is millions of stations' frames, and splitting them in one turn would trip the watchdog.

The session files keep the newest 4 MB of held frames. No frame depends on that, but without it a crash during a change of size would leave undecodable what 0.5 decoded.

## The spool

It fills the disk and memory down to a quarter of their room, or 2 GB. A station's allowance no longer drops frames until the spool is half full. A page stays in memory until its sync has succeeded, and is written again after a failed one; 0.5 only logged that.

Stores take a former reader's frames for 30 days. That lets an attacker's former concentrator fill gaps, so readers remark on those frames and prefer a listed path's.

## Letting go

A cut-off reader hung up for 0.6 s in case a stand-in waited. It now keeps the device, which costs the live estimate that station for the length of the cut. The guess also freed devices from banned concentrators that never heard of their ban, so a node that refuses one now says why.

A store's word must last 2 s. Otherwise a healing cut would cost frames, whenever the stores' links came back before the estimators'.

A reader that suspected a rival after two hang-ups stayed away for 4 s, even if nobody else read the device. It now stops only if the estimators say that another delivers it. With no estimator, a rival and a device that keeps hanging up look the same, so it goes on for 20 hang-ups in a row. A reader of a device with one path also dials every 0.1 s, in place of 0.4 s.

A slow STTP publisher can't be waited for past a scheduled model, and its old device's frames can't stand in under the new one. So that activation is refused.

## A stand-in needs evidence too

One run in three of the whole suite lost frames of a device that serves only its newest client, after all concentrators were cut off at once. The test's cut drops only what the concentrators send. An estimator finds each silent 120 ms after its last heartbeat, and those are up to 50 ms apart. In between it asked a spare to stand in, and the spare still heard that. With no estimator to settle it, the two then evicted each other up to 20 times each. The seeded world showed needless dials in 5 of 12 seeds. It also showed them as a cut healed, when the spare's link came back first.

| Option | Verdict |
|---|---|
| The estimator takes its request back when the spare falls silent | TCP sends nothing new once its acknowledgements are overdue. Not built. |
| A request lapses when the concentrator no longer hears that estimator | That takes 500 ms, and the first spare dials after 200. Not built. |
| **While a link is silent, an estimator tells only concentrators that it has heard in its last tick. While links come back, it tells none.** | Chosen. None of 12 seeds has a needless dial. |

On real processes, a spare dialled during 2 of 38 such cuts and after 3 of them, and now in none of 38.

A dead process closes its links, so its failover is no slower. A frozen machine's waits for the spare's next heartbeat. If a reader dies during a cut of all concentrators, its spare begins up to 1.5 s later after the cut.

A reader that really falls silent just before the others are cut off still gets a rival. The spare can't tell that from a reader that has died, where not dialling would lose the whole cut.

## A restart keeps the sockets

A restart drained its concentrator, so a device that takes one client was handed over twice, and a device that pushes to one concentrator lost all that came meanwhile. The process already replaces its program in place, so its sockets now pass through, as an agent's do. The drain stays, for agents and to give other devices a second reader, but it lets go of no C37.118 device.

All readers stop and start in one turn of the loop, since a shared port drops the datagrams of a stream that has no reader. A thread closes the sockets after 10 s, or a start that hangs on its disk would keep every stand-in out. The price is that a device with one client is missing from the live estimates while its concentrator restarts.

A device that serves only its newest client still lost frames, because the stand-in's call ends the kept connection. Take two devices with one path, of which one serves its newest client and the other takes two. They send the same bytes until a second client dials. The first needs nobody to dial, and the second needs a stand-in if it is to stay in the estimates. To hold all stand-ins back would take every device with one path out of the live estimates at each restart, so they still dial. That is a limit for the first call only.

A reader that has been evicted twice in a row now notes the device on its disk. Once a second it tells the others on the device's list, through the stores, and they note it too. While that reader is drained for a restart, they don't dial until it has been silent for 11 s, which is longer than sockets are kept. A second path that was giving way also goes on doing so after its own restart. On real processes at 60 frames a second, the second restart lost frames before, and now the second and third lose none, with the first reader and with a stand-in.

The price is paid if the restart itself fails: the device is then unread for up to 11 s, where it was 0.3 s. The note could have gone into the site change that drains the concentrator, but programs of release 0.5 read those changes. It is never withdrawn, as only another call could show that the device has been replaced.
