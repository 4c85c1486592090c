# One watcher, and no merging

## The problem

Up to three gateways ran the detectors, and one that took over merged the others' events and notes into its own state. Each failure that we found had added a rule: `adopt`, `resume`, `leave_to`, held alarms, duplicates, backdated ends. Still an alarm could stay open and swallow the next, one trip could get two ids, and readers could keep an end that the logbook dropped. No gateway watched while the stores were down.

None of this ran in the seeded world, as it used real sockets. In a seeded copy of its steps, 1 of 100 runs differed from an unbroken watch with one gateway away at a time, and 45 with both away for under 4 s.

## Options

| Option | Why not, or why |
|---|---|
| More rules for merging | Most of the open bugs had been bred by the earlier ones. |
| Every gateway computes events from the archive | Whether a timestamp has an estimate is settled only after 16 s, so two live watchers can't be sure of the same input. |
| Fence each entry with its term | The stores pass entries on to each other, so one that reached a single store before the fence would still spread. |
| **Fence one entry, the head, and publish only what a saved head has** | The stores are then the acceptors of Paxos. Entries that are passed on do no harm, and readers need no change. |

The head has the detectors' memory and the entries that aren't yet saved. It leaves out their history, which a successor reads from the archive. With 27 s of history, all 270 successors of a trial gave the same bytes. With 4 s, 92 didn't.

## What we added to that design, and why

- **A standby asks before it claims.** Otherwise the claim waits in the sockets of frozen stores, and deposes a leader that has kept its unsaved events all that while.
- **A leader gives up its term rather than pass a hole while the stores are away.** The archive may have those estimates, and the saved run gets only one chance at them.
- **A doubt of the archive's must last 2 s.** The first version would have run through a whole backlog of empty answers if the stores went during a catch-up.
- **Provisional events have a topic of their own.** Release 0.5's readers pass over it, and the events proper stay the output of one run.
- **A head is sent in pieces.** With 10,000 open alarms it can pass what one message may hold.
- **With no head, a run begins from the open events.** That carries over an earlier release's logbook, and starts a gateway that stands in. Delays that were running then begin again.

## Results

`tests/alarms` runs three watchers and five real stores under drawn kills, freezes, cuts, missed estimates, power cuts and lost disks. The logbook must equal one unbroken run to the byte, no other version may ever leave a gateway, and no time may be unwatched. It passed on 100 seeds. The feed and the archive of estimates are played in it, so the archive's real doubts are tested only on real processes.

The old code can't run there, so we broke the new on purpose, to see that the test notices:

| Fault | Seeds that fail, of 40 |
|---|---|
| A successor has only the open events, as before | 39 |
| It reads back 4 s of history, as before | 24 |
| A leader publishes without waiting for its head | 13 |

## Wrong guesses

- The property first failed on 4 of 12 seeds, by a digit in a size or a frequency. The watcher lets a hole of up to 70 ms go, which at 15 estimates a second is a whole one. The test now lets none go. A real watcher still does, since each hole would delay alarms by half a second.
- A leader first gave up after a second of slow stores. With five sites on four cores it then lost its term with no fault at all, so it now waits three.
- The leader first published its sign of life with its events. With 10,000 alarms on real processes that waited behind them, so a standby took over and began them again, for ever: 3,960 had come after 90 s. The stores now note it themselves as they take a head, and all came in 4.7 s. The seeded stores had been too quick to show this.

## What it costs

An alarm waits for one more sync. Heads first raised a store's system calls from 44 to 47 a timestamp, as each was passed on by itself. A store now holds one for the entries that follow it, and two runs counted 43 and 45. A hole in a watcher's estimates delays alarms by 0.5 to 2 s, while it asks the archive.

We kept the rule that an event's first end stands. Nothing writes two ends now, but the files of releases 0.4 and 0.5 have them, and mean the first.

## Long outages of the stores

We had dropped the gateways' file of waiting events, as the saved run would find them again. But that run goes back only 150 s, so if all stores were down and all gateways restarted, an alarm that had been told was gone. Going back further would delay live alarms without bound. Provisional events are now kept in that file again. They need no merging, as they have a topic of their own.

A model that tested real processes then found three more faults.

| Fault | Fix |
|---|---|
| A restarted stand-in told an open breach under a new id, and one skipped timestamp kept that from being withdrawn. | It is withdrawn if the saved run watched a like event going on. A stand-in with no past gives `time_earliest`. |
| A saved alarm ran on across a span that the run passed over, and swallowed its provisional end and later breaches. | A leader that can't go back first ends what was seen to end. |
| All stores came back on old disks. Heads took the open alarms as told, and nothing wrote them again. | A gateway offers every open event again whenever a store's link comes up. It also answers a store's open version of an ended event with the end. |

## Incidents that no gateway saw

The archive has what each estimate named, but nothing said which time had been looked at. The notes of watching can't say, since events are caught up from the archive and incidents weren't. The gateways now share one entry, the time up to which all incidents are saved. If it stands still for 8 s, each reads the archive from there through the same sampler as live estimates, and merges the result as it would another gateway's. So a restart beside a running gateway reads nothing. It reads whole estimates, and so goes back a day at most.
