# The journal

Each entry is about one design decision. It gives the problem, the options that were tried with their numbers, and why one was chosen. An entry tells of the code as it was then, so go by [the manual](../docs/README.md) for the present. [The bugs](bugs/README.md) have an index of their own, and [experiments/](../experiments) has the code of the alternatives that lost.

## Devices, agents and concentrators

- [The acknowledged link: transport, paths and overload](acknowledged-link.md)
- [Backfill that loses nothing](backfill.md)
- [What a frame costs a concentrator](concentrator.md)
- [Shared packets](shared-packets.md)
- [Two looks a slot, and each frame packed once](short-path.md)
- [Wide frames](wide-frames.md)
- [The stores under three-phase frames](stores-at-full-width.md)
- [Sending a device its commands](device-commands.md)
- [Devices that change, drift or take one client](device-habits.md)
- [A frozen concentrator and a device that takes one client](frozen-reader.md)
- [A reader keeps what it read, and holds a device only while it can deliver](plain-frames-wait-on-disk.md)
- [A frame is saved first, and a reader lets go only on evidence](saved-first.md)
- [Held frames are appended to one log](held-frames.md)
- [Which configuration a frame was made under](sightings.md)
- [STTP, out and in](sttp.md)
- [STTP frames are judged by sightings](sttp-sightings.md)
- [A frame's time is judged once](a-frames-time-is-judged-once.md)
- [A MAC or a signature](mac-or-signature.md)
- [A table for each signing key](signature-tables.md)
- [Eight signatures at once](signature-lanes.md)
- [Signed audits](signed-audits.md)
- [A signed phasor comes with the one before it](signed-phasors-come-in-pairs.md)

## Models, switches and SCADA

- [Reading cases](case-files.md)
- [Reading an EMS's model](cgmes.md)
- [Equipment that the readers drop](unread-equipment.md)
- [Generating grids](generated-grids.md)
- [Sums of CTs, and feeders](feeders-and-sums.md)
- [Names](names.md)
- [Buses as a view of switches, and what the estimator believes](buses-from-switches.md)
- [The switching state's way through the system](switching-state.md)
- [A report holds from a timestamp](reports-hold-from-a-timestamp.md)
- [Following SCADA over IEC 104](iec-104.md)
- [Each feeder has a heartbeat](each-feeder-has-a-heartbeat.md)

## The solver, and the speed of a check

- [A solver of our own](solver.md)
- [Making the solves and their tests cheaper](cheaper-solves.md)
- [Making a storm's repeated solves cost less](repeated-solves.md)
- [The estimators' work in the storm](the-estimators-work.md)
- [Where the age went, and solving before a timestamp closes](solving-ahead.md)
- [The check as a pipeline](check-pipeline.md)
- [The judging half of the check, side by side](checks-side-by-side.md)
- [A storm's checks, once more](storm-checks.md)
- [The dearest timestamps are at an attack's start](an-attacks-start.md)
- [From a slot's close to its encoded value](close-to-value.md)

## Bad data, statuses and bounds

- [From readings to a checked state](checked-timestamp.md)
- [Claim only what readings show](claim-only-what-readings-show.md)
- [Keeping the bound true](bounds.md)
- [Deciding which buses are checked](checked-status.md)
- [Default sigmas](default-sigmas.md)
- [Finding liars](finding-liars.md)
- [Telling liars from honest stations in a storm](sides.md)
- [What is left of a bend](fringes.md)
- [Liars behind gaps](liars-behind-gaps.md)
- [Limits on injections](injection-limits.md)
- [Why estimates under attack were unusable](usable-under-attack.md)
- [A dispute ends only by a test that could have failed](ending-a-dispute.md)
- [A signature doesn't confirm a voltage](lone-signed-voltages.md)
- [A sigma covers its value's recent move](recent-moves.md)
- [When a move is believed](believing-a-move.md)
- [Open, or closed and idle?](lost-flows.md)
- [Trips that are too small for an alarm](idle-branch-gaps.md)
- [Remembered branches](remembered-branches.md)
- [Fixed taps that move unreported](taps.md)
- [Tap changers as unknowns](tap-changers.md)
- [A tap is fixed only if the model says so](unstated-taps.md)
- [Why the judge couldn't work a value out again](lone-copies.md)

## Estimators and their agreement

- [Agreement without a log or a disk](agreement.md)
- [Who solves a timestamp, and when it closes](estimator-turns.md)
- [A twin, and four rules for turns](twin.md)
- [A twin that waits, and one correction under forgery](waiting-twin.md)
- [Reading a timestamp once, and quickly](reading-a-timestamp.md)
- [A timestamp is complete only once all that had come is read](complete-once-read.md)
- [A small lead blames nobody](small-leads.md)
- [Stalls among three replicas, and cuts that heal](stalls-and-cuts.md)
- [Three replicas that stop in quick turn](replicas-stopping-in-turn.md)
- [Votes whose outcome a replica never learns](undecided-votes.md)
- [History is whole only where three estimators cover it](history-by-cover.md)
- [Two ordinary failures at once](double-failures.md)
- [A site that is short of processor time](overload.md)
- [Overload at the replicas](overload-at-the-replicas.md)
- [Half the cores](half-the-cores.md)
- [Recovering without overload](recovery.md)
- [Asking by the slot](asking-by-slot.md)
- [Past runs at scale](past-runs-at-scale.md)

## Stores and the archive

- [The archive's layout](archive-layout.md)
- [Reading the archive quickly](archive-reads.md)
- [Repair, retention and a long archive](archive-upkeep.md)
- [Fewer bytes to the stores, and acknowledgements that wait for no one machine](writes-to-stores.md)
- [Slow stores get less work](slow-stores.md)
- [Stores under load](stores-under-load.md)
- [Stores beside the concentrators, or on their own machines](store-placement.md)
- [Full stores](full-stores.md)
- [Receipts](receipts.md)
- [Breaks](breaks.md)
- [What one concentrator can do to the archive](made-up-frames.md)
- [A frame that is filed in two places](frames-in-two-places.md)
- [Summaries](summaries.md)
- [Replay holds an estimate to the paths that it had](replay-and-paths.md)

## Gateways, subscribers and the console

- [One compact encoding of an estimate](compact-estimates.md)
- [Sending an estimate before it is decided](previews.md)
- [Fewer writes to subscribers](fewer-writes.md)
- [What subscribers, gateways and the simulator cost](last-hop-costs.md)
- [Failing over between gateways](failover.md)
- [Subscribers on full links](full-links.md)
- [Carrying taps to subscribers, old and new](taps-in-the-record.md)
- [An island's frequency](island-frequencies.md)
- [Named signals, and where their history is made](named-signals.md)
- [An hour of the archive into pandas](data-frames.md)
- [The console and the HTTP port](console.md)
- [When a line of JSON is judged late](late-lines.md)
- [Plots and substations in the console](console-plots.md)
- [Scan states and solved cases](scan-states.md)

## Events and alarms

- [Finding the grid's events](event-detectors.md)
- [An event's name needs evidence](names-need-evidence.md)
- [Events that look like others](lookalike-events.md)
- [Evidence for an oscillation's damping and source](oscillation-evidence.md)
- [Where events are kept](logbook.md)
- [One watcher, and no merging](one-watcher.md)

## Planning, commissioning and calibration

- [Finding the fewest stations](placement.md)
- [Which cause a misfit has](commissioning-causes.md)
- [Calibrating instruments and lines](calibration.md)
- [Scan states and solved cases](scan-states.md)

## Changes, access, backups and upgrades

- [Changing a site while it runs](site-changes.md)
- [A change names what it undoes](undoing-changes.md)
- [Backup](backup.md)
- [A right needs a current grant](rights-after-a-restore.md)
- [Finishing an upgrade](finishing-an-upgrade.md)
- [One protocol between nodes, and an upgrade that stops 0.5 in good order](one-node-protocol.md)
- [The record of access](record-of-access.md)

## Links, threads and time

- [The host: links, time and scheduling](host-and-links.md)
- [A slow peer keeps its connection](slow-peers.md)
- [Real-time threads](real-time-threads.md)

## Large grids

- [Cutting the grid into cells](cells.md)
- [A cell owns its data plane](groups.md)
- [Gateways by group](gateways-by-group.md)
- [Stripes](stripes.md)
- [Estimates as differences, and what a subscriber costs](differences.md)
- [Continental size](continental.md)

## Tests and benchmarks

- [A world that any machine can recompute](simulated-world.md)
- [A simulated grid whose taps move](ordinary-grid.md)
- [A seed replays however slowly it runs](seeds-replay-anywhere.md)
- [Judging estimates without taking their word](independent-judge.md)
- [Checking the promises from outside](history-checker.md)
- [Finding overload's loops](overload-drills.md)
- [The cluster tests under the thread sanitizer](thread-sanitizer.md)
- [The time that a build takes](build-time.md)

## Measurements of the whole system

- [The baseline](baseline.md)
- [The figures of release 0.1](release-0.1-figures.md)
- [Release 0.2's figures](release-0.2-figures.md)
- [The round of fixes after release 0.2](last-round.md)
- [Pushing the main job to its limits](pushing-the-limits.md)
- [What release 0.4's fixes cost the main job](cost-of-the-fixes.md)
- [What ending the losses and wrong answers by their causes cost](cost-of-ending-causes.md)
- [The last check](last-check.md)
- [The storm on one machine, step by step](storm-on-one-machine.md)
- [The storm's slow state](storms-slow-state.md)
- [Where the time goes in the storm](where-the-time-goes.md)
