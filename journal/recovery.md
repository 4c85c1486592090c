# Recovering without overload

## The problem

At 11,000 buses on one 32-core machine, a site that had been restarted never became whole again. We sampled every node's metrics and
every thread's processor time each 2 s through a drill: all killed twice, under `tools/history/attacks.toml`. Other work shared the
machine, and each column is one run. In calm the site and the simulator take 17 to 21 cores.
[docs/reference/acknowledged-link.md](../docs/reference/acknowledged-link.md#backfill) has the current figures.

| From the last restart | Before | After the changes below |
|---|---|---|
| Stores take writes | 10 to 12 s | 4 to 6 s |
| Skips | a quarter of all timestamps after 50 s | none after 10 s |
| New frames at the stores, with 500,000/s in calm | 830,000/s: five copies of everything | 600,000 to 750,000/s, with backfill |
| Frames resent | 11,000/s, and the backlog grew | 55,000/s |
| Concentrators | 8 cores, rising to 12 | 5.7 |
| Stores caught up | one of five after 50 s | all after 26 s |

The first guess had been links that time out and reconnect. That run lost very few, and their timeout is unchanged.

## The causes

They were changed together, so no figure separates them.

- **Late backfill made live frames seek stand-ins.** One parcel unanswered for 3 s marked its store slow for everything. The rule
  "no stand-ins when most stores are late" didn't help, as each tick found another minority late, and marks last 200 ms. Now each
  urgency has its own marks, and stand-ins are used only while three of the shard's stores have none.
- **Stand-ins made repair.** Each left part of a block on a fourth store, which the other three fetched and merged, to find nothing new.
  Any three stores that have caught up hold all that is saved, so when they agree, nothing need be copied.
- **The backlog came in the worst order.** To add one late frame a store unpacks, and later rewrites, a block of 512. Concentrators kept
  ten seconds of every station, in order of time, and shared credit equally. So all of a window's blocks were wanted at once, more
  than a store keeps open. Frames now wait at their stations, and come back station by station.
- **The backlog was neither paced nor cheap to hold.** It left at 1.2 million frames a second when the stores returned, and every tick
  went through all of its parcels. A store that refused writes was sent the last 2 s again every half second; now it says when it is ready.
- **A starting store sealed its whole log before it took a write**, and that log included spare files that had been sealed already.
  Only a frame as old as the log can be mistaken for a duplicate of it, so later ones needn't wait.
- **The resend budget never grew.** It halved on slow saves, and counted backfill's own. The simulator's threads, near their 80% limit,
  also held resends to their floor.
- **Stations shook hands with every spare.** A handshake costs each end 3.5 ms, so 5,600 of them fill the machine for seconds, and a restart
  cost nearly three times that. Patience had been counted from before the outage, and each path was redialled on a timer of its own.
  Ed25519 certificates were no cheaper (3.9 to 4.5 ms), so only the number was cut. The handshakes still cause the skips that remain.

A concentrator could have guessed who has a backlog from how its credit was used. That needs a frame from everybody, each opening
three blocks, and guesses badly over a slow link. So stations say how many they have. The guessing was not built.

The simulator's floor was then raised twice. At 5,000 resends a second for a thread, 320 stations backfilled at 60,000 frames/s, but about a dozen
seem to have kept losing their turns, and their spools overflowed. At 10,000 they went at 105,000/s.

## Acknowledgements that paused

A check on separate machines found two spans, of 1.1 and 1.4 s, in which no frame was acknowledged within 2 s. In both, concentrators
had turned live frames away for want of three stores, and those then queued behind a backlog of half a minute or more.

**Full disks got room.** A store looked at its free space every 0.5 s, tried to seal every second, and took nothing until all was sealed. At full
size on one machine, acknowledgements resumed 1.5 to 2 s after the room came. With a trial write every 100 ms they resume within 0.5 s.
The frames from just before are worth keeping too, as a hiccup of any cause does the same to them:

| The last second or so of frames | Result, one run each on a busy machine |
|---|---|
| Turned away | They wait as long as the backlog: 28 s in the check. |
| Kept, and sent at once (three runs) | The burst made stores late, lateness called in stand-ins, and live acknowledgements lagged for 2.5 s. |
| **Kept, and each offered again after 1.2 s** | Double load for that long, and no pause. |

**Two stores were lost during a backlog.** No link broke and no write failed, which leaves the memory limit; stores didn't log it then. This cause is inferred:
on one machine the three that were left reached 830 MB of resident memory, but took every write. They held five shards' live windows, backfill's
blocks counted against the same limit, and sealing queued behind batches of repair. Now backfill yields its room, and live windows have a thread of their own. A test
found one more way to the same end: two silent stores got no stand-ins while a third was a little slow, as that counted as an overload.

The next check on separate machines had neither pause. But 1.3 s after a partition healed, some live datagrams were lost for four slots, and five estimates were unusable.
At that moment every concentrator was sending three replicas their configurations and recent slots, and the second offers may have been doubling its traffic to the stores. We couldn't
reproduce the loss on one machine. Second offers now pause after a link comes up. The lost frames had also missed every correction, as they queued behind their
stations' backlogs; they now go first.

## Live frames lost as a partition healed

Two checks on separate machines each had 5 unusable estimates, about 1.1 s after a cut of three stores and three replicas healed. In the second,
every extra missing station was on one station machine, which resent 408 TCP segments in that 0.3 s; no concentrator dropped a datagram.

| Change | Unusable, one run each |
|---|---|
| None | 5 |
| Concentrators offer waiting frames to no store while links are coming up | 5 |
| Resend credit starts again from its least, and a station gives its second concentrator 1.5 to 4.5 s to recover before it dials a spare (was 0.5) | 0 |

We first blamed the concentrators' traffic to the stores. That stations dialled spares is from reading the code, not from a record, and we
don't know which half of the last change helped.

## A writer that misses a lost disk

A store answers, loses its disk and catches up. The writer, frozen or cut off, then hears from two others and calls the frame saved.
It has two copies, and three stores that have caught up lack it.

| Option | |
|---|---|
| Let answers expire | Safety would rest on clocks. |
| Ask all three again before each acknowledgement | Safe, but adds a round trip to a p99 that is at its limit. |
| Carry each store's boot id in its peers' answers | Ids have no order, and a peer that restarts forgets them. |
| **Ask again only after a store has served a catch-up, or is newly linked** | Costs nothing in calm. Chosen; the others weren't built. |

It works because a catch-up asks three of the other four, so at least one of the two. `models/catch_up.pml` finds the loss without the
rounds, and also if a new link doesn't count as news. With the rounds taken out of the code, a test loses a frame, and so does the seeded simulation.

## Three copies, claimed too soon

A cluster test once lost frames, after it had destroyed two stores and waited for `three_copies`. The test took stores that didn't answer in a second for
stores that agreed, which is the likely cause: within the 15 s that they wait for a missing store, none could have said so. Reading the code for it showed a real fault, though.
Repair passes over windows that are young or unsealed, and a lost stand-in, for which nobody waits, may have held their third copy. Stores now tell each other how old their oldest
unsealed item is, and claim nothing until all that came before the loss has been compared. Sealing early would have been simpler, but doubles the sealing of a window at the worst time.

## Dark buses at a failover

- **Two paths.** "4 to 18 more dark buses" when a concentrator died came from comparing with one moment of calm: under those attacks the
  count wanders from 429 to 448 with no fault. Without attacks, two kills at full size darkened no bus. Single estimates did lack up to
  431 buses at other moments. Each came over 200 ms after its timestamp, with no frame late at any concentrator: a replica had fallen behind.
- **One path, timestamps left uncorrected.** All belonged to one replica. A frozen concentrator holds slots open, so that replica looked slow
  and gave up its turn. It was then sent no frames of that turn, though only it could correct them. Late frames now also go to whoever
  wanted them at the time.
- **One path, dark buses at the wake.** Stations returned at the first good receipt, before all the concentrator's links were back.
  They now wait a second. In one pair of runs at 3,000 buses that made it 0 buses against 10.

## Catch-up after a total power cut

On separate machines with three cells, four of five stores hadn't caught up minutes after all had lost power. Their logs didn't say why. It was reproduced
on one machine by starving the stores: 11,000 buses, 35 s of archive with stalls, all five killed, and each pass traced.

The cost is processor time. While backfill runs, every store seals a different version of each block, none has caught up and can vouch for
its own, and so each merges all the others': 226 MB for one window of 8.5 s. Half of a store's time went to the thread that merges and
seals backfill. The sealing that begins a pass took 2 s with cores to spare, and 20 to 30 s without.

Four things wasted that time or threw it away. All were found in the code; which of them struck on the separate machines isn't known.

| Waste | Now |
|---|---|
| A window's result was remembered by what all the others held. Any merge or backfill of theirs voided it, and an abandoned pass began again. | The merged versions of blocks are remembered. In the test, 10 of 10 windows were fetched twice, and now at most one. |
| A store that might not yet ask for sealing again began a repair pass, as long as the catch-up, which didn't count. | It waits. |
| One block that its holder had mended or given up since the listing voided the whole pass. | That window is listed again, up to twice. |
| A request to seal waited for all later ones too, and each of its windows for the merges that were queued. | It waits only for what it found, which goes first. |

One run each, with no estimators, on a machine that was also compiling:

| Cores for all five stores | Before | After |
|---|---|---|
| 10 | 13 s | not run |
| 6 | 12 to 15 s | 12 s |
| 4, and one store killed again after 10 s | none within 60 s | none within 60 s |

So the merging itself is still too dear. Not tried: to let one store merge a window and the others copy the result, or to compare the slots
that blocks hold without decoding them. Using `compared` while others are catching up would be quick, but it rests on their having caught up.
