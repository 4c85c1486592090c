# Bugs

Each entry says how a bug was found, what caused it, and how it was mended. They are sorted by the words in their file names, so a bug that spans two subsystems may be under either. [The journal](../README.md) has the design decisions.

## Devices, agents and concentrators

- [An agent whose clock was ahead went by a model that was still to come](agent-boots-into-a-future-model.md)
- [An agent dropped sound frames whose configuration was lost](agent-drops-frames-without-a-configuration.md)
- [Backfill kept a station on a thin link out of the estimates](backfill-fills-a-thin-link.md)
- [A backlog with many configurations got an agent's links dropped](backlog-of-configurations-drops-links.md)
- [A banned concentrator kept a device that takes one client](banned-reader-kept-its-device.md)
- [Any change of the site drops frames that were held since a move (open)](change-drops-frames-held-since-a-move.md)
- [A pushing device's change during an orderly restart was misread, with no remark](change-during-a-restart-misread.md)
- [A clock that was a little behind was exported as good](clock-a-little-behind.md)
- [A frame's clock was judged by when it arrived](clock-judged-on-arrival.md)
- [A concentrator that booted with its clock ahead left today's devices unread](concentrator-boots-into-a-future-model.md)
- [A concentrator with a wrong clock refused and blamed good frames, and one in doubt blamed none](concentrator-too-sure-of-its-clock.md)
- [Held frames were read under a configuration that came after the last of them](configuration-before-its-first-frame.md)
- [Configurations in turn multiplied the traffic to the stores](configurations-in-turn.md)
- [A concentrator that was cut off hung up on devices that had room for a stand-in](cut-off-concentrator-hangs-up-needlessly.md)
- [Plain devices didn't fail over on a site of several cells](devices-fail-over-in-cells.md)
- [Bugs of devices and their links that are still open](devices-left-open.md)
- [A dialled device's unannounced change went unmarked if its readers went](dialled-device-forgotten.md)
- [A frame that only one configuration fitted was dropped, or archived with no mark](doubt-with-only-one-configuration.md)
- [A drain waited 45 s for a PMU that nobody could deliver](drain-awaits-an-absent-pmu.md)
- [A plain device's frames that were stamped ahead were dropped](early-frames-of-a-plain-device.md)
- [Estimates and `forward` misread an edited STTP device](edited-sttp-device-misread-live.md)
- [The stores refused a device's ninth configuration](eight-configurations-a-window.md)
- [A false acknowledgement lost the frames of stations with one path](false-acknowledgements.md)
- [A compromised concentrator's word against a saved frame held for ever](false-verdict-outlasts-its-ban.md)
- [Frames whose stamps were far off weren't archived](far-off-stamps-not-archived.md)
- [Frames that came just after a cut had healed made no correction](frames-after-a-recall.md)
- [Frames that awaited a configuration were lost, or misread with no mark](frames-awaiting-a-configuration.md)
- [Good frames were marked for clocks that weren't their device's](good-frames-marked-by-other-clocks.md)
- [A drained concentrator let go on a timer](hand-over-by-a-timer.md)
- [Frames that awaited a configuration were dropped with their reader](held-frames-dropped-with-their-reader.md)
- [A large PDC's held frames were lost as they were released](held-frames-lost-at-release.md)
- [Held frames were stranded when a stand-in took their device](held-frames-stranded.md)
- [A restarted concentrator kept its held frames until it read their device again](held-frames-waited-for-a-reader-that-never-came.md)
- [A device with one path lost all that it sent to a hung concentrator](hung-concentrator-loses-its-sockets.md)
- [A concentrator whose disk hung didn't end](hung-disk-kept-a-concentrator.md)
- [A killed agent forgot which frames were unconfirmed](killed-agent-forgot-its-doubt.md)
- [A switching in a last frame was missed if many stations fell silent](last-frame-among-many.md)
- [A PDC's last PMU was archived as another station](last-pmu-taken-for-another.md)
- [A late change of model was seen nowhere](late-changeover-unseen.md)
- [A restarted concentrator split its held frames by today's model](left-frames-went-by-todays-model.md)
- [Frames that were read under a stand-by kind of configuration were never marked](lesser-kind-confirmed-frames.md)
- [A backlog that drained at its own frame rate was marked as a wrong clock](level-backlog-marked.md)
- [A link that stalled before its first frame got a right clock blamed](link-stalled-before-its-first-frame.md)
- [Frames that had waited over ten minutes for a verdict on their time were dropped](long-wait-for-a-verdict-lost-frames.md)
- [Damage to every copy of a configuration lost a spool file's frames](lost-configuration-drops-a-spool-file.md)
- [Frames that fit no configuration were dropped](misfit-frames-dropped.md)
- [A model at a near time lost frames of a new STTP publisher](model-at-a-near-time-loses-sttp-frames.md)
- [A model that was activated at once lost a new STTP publisher's first frames](model-at-once-loses-a-new-publishers-frames.md)
- [A new model lost the frames of a slow STTP publisher](new-model-outruns-slow-publisher.md)
- [A stand-in that was cut off kept a device that had hung up a few times](no-failover-after-quick-hang-ups.md)
- [One odd value, or openPDC's defaults, cost whole links](odd-sttp-peers.md)
- [One station's trouble cost an agent's other stations their frames](one-station-stops-its-agent.md)
- [An outage chose the kind of configuration](outage-chose-the-configuration.md)
- [An outage of the estimators lost frames of devices with one path](outage-of-estimators-loses-frames.md)
- [A device of over 240 frames a second lost those between timestamps](over-240-frames-a-second.md)
- [One PMU's new configuration passed for another's](overlapping-announcements.md)
- [A paused reader threw away the frames in its socket](paused-reader-blamed-its-device.md)
- [A time that was only presumed was exported as good](presumed-time-read-as-good.md)
- [A pushed change at the rise of bit 10 was misread with no mark](pushed-change-at-the-rise-of-bit-10.md)
- [A pushing device's change was missed if it came in a lesser kind, or behind filler](pushed-lesser-kind-and-filler.md)
- [A device that hung up in quick succession was left with one path for a day](quick-hang-ups-lost-a-path.md)
- [An unannounced rise of a device's rate spoilt its good frames](rate-rises-unannounced.md)
- [Readers gave up on their frames or their device, or fought over it](reader-gives-up.md)
- [Frames that stores refused were dropped on a timer](refused-frames-dropped-on-a-timer.md)
- [Refused frames were dropped although memory had room](refused-frames-dropped-with-room-left.md)
- [An agent's reload was blamed on its device](reload-blamed-on-the-device.md)
- [A reloaded agent forgot its device's clock and address](reload-forgets-its-device.md)
- [`roster remove` revoked a concentrator that was still reading a slow publisher](removal-cut-a-publishers-hand-over-short.md)
- [`roster remove` didn't wait for the frames that a running concentrator held](removal-dropped-held-frames.md)
- [`roster remove` took a concentrator's silence for an empty disk](removal-of-a-silent-concentrator.md)
- [`roster remove` loses frames of a publisher that takes over 20 s to answer](removal-outruns-a-very-slow-publisher.md)
- [A model that respelt a device's address lost 3 s of its frames](respelt-address-lost-frames.md)
- [`restart` threw away a concentrator's backlog of plain devices' frames](restart-dropped-a-backlog.md)
- [A restarted concentrator forgot its pushing devices](restart-forgets-a-pushing-device.md)
- [A restart left an edited STTP device's misread frames good](restart-forgets-sttp-retraction.md)
- [A device that hung up a few times was left with one path for a day](restarting-device-lost-a-path.md)
- [A concentrator that came back put good frames in conflict](return-spoils-good-frames.md)
- [`roster salvage` reported success for frames that the stores refused](salvage-hid-refused-frames.md)
- [One device's sightings judged another's frames](sightings-of-another-device.md)
- [A spool dropped a frame that too many others had passed](spool-drops-a-waiting-frame.md)
- [A concentrator with a full disk dropped frames while its machine had free memory](spool-ignores-free-memory.md)
- [A stalled link, or a cluster that stepped ahead, got good frames marked](stall-and-step-blamed-on-devices.md)
- [A stand-in that heard no estimators gave way to nobody, and never dialled again](stand-in-gave-way-to-nobody.md)
- [A client of `forward` with its data off misread every later frame](stopped-client-misses-configuration.md)
- [A stray STTP value put a sound frame in conflict](stray-sttp-value-spoils-its-frame.md)
- [An STTP station's configuration said 60 Hz on any grid](sttp-configuration-says-60-hz.md)
- [An STTP device's frames depended on their reader's circumstances](sttp-frames-depend-on-their-reader.md)
- [The STTP reader refused a publisher that behaves as openPDC's does](sttp-reader-refuses-openpdc.md)
- [COMTRADE gave an STTP station of a 50 Hz grid 60 Hz](sttp-stations-say-60-hz.md)
- [The STTP reader ignored openPDC's time quality](sttp-time-quality-ignored.md)
- [A store's successor didn't copy a slow station's young frames](successor-skips-a-slow-stations-frames.md)
- [Frames of a configuration that a reader never saw were exported as good](two-changes-between-configurations.md)
- [Draining both of a device's concentrators lost a second of its frames](two-drains-in-a-row.md)
- [Waiting frames were judged by today's model](waiting-frames-judged-by-todays-model.md)
- [A plain device's frames that waited for a clock were lost at a restart](waiting-frames-lost-at-restart.md)
- [Frames that waited for their summary were not repaired](waiting-frames-were-not-repaired.md)
- [What no reader of C37.118 can save or tell](what-c37118-cannot-tell.md)

## Cases and tables

- [CGMES names in Windows-1252 lost letters](cgmes-names-in-a-windows-code-page.md)
- [A deleted row took another circuit's end shunts and name](details-pass-to-another-circuit.md)
- [An export's ranges and places went with its grid.m](export-lacked-its-ranges.md)
- [Tables and cases were misread without a word](files-misread.md)
- [`model diff` listed no change of loads or generators](model-diff-misses-loads.md)
- [One folder was two models on processors with and without FMA](model-hash-by-processor.md)
- [A new CGMES export turned a 60 Hz site into one of 50 Hz](new-export-changed-the-frequency.md)
- [A row that names one phase, and RAW files that don't balance](one-phase-and-unsolved-files.md)
- [Sound RAW and CGMES files were refused or misread](sound-cases-refused-or-misread.md)
- [Some tables dropped unknown columns in silence](unknown-columns-dropped.md)
- [A model's wrong nominal frequency gave false alarms](wrong-nominal-frequency.md)

## Switches and SCADA

- [A burst of switchings missed its times](burst-of-switchings-late.md)
- [`model list` hid a switch that was set as the model has it](closed-switch-unlisted.md)
- [A report of one breaker erased another's, and corrected names put one in doubt](one-report-displaced-another.md)
- [An order to close a line erased SCADA's report of a coupler](order-for-a-line-erased-a-coupler.md)
- [A planned order, or one by name, passed to another line](orders-passed-to-other-lines.md)
- [A released switch or tap ended that of the circuit beside it](release-ended-a-siblings-setting.md)
- [A released switch came back with an earlier model](released-switch-came-back.md)
- [A new model lost a report, or moved a report or an order to other equipment](reports-and-orders-moved-with-a-model.md)
- [Four scans at once jammed a gateway for good](reports-jam-a-gateway.md)
- [A report got the wrong place in the order, or never came](reports-out-of-order.md)
- [SCADA overruled the operator, and an export's terminals overruled SCADA](scada-overruled-the-operator.md)
- [A later model changed what a switch or tap meant](switch-changes-its-meaning.md)
- [A switch lapsed when its line was looped into a bus that both ends already reached](switch-lapsed-at-a-looped-line.md)
- [A switch lapsed when its line got a new bus](switch-lapsed-in-a-split-line.md)
- [A switch, even a released one, opened another circuit](switch-on-the-wrong-circuit.md)
- [A switch passed to another circuit of a RAW case, or came back after the upgrade](switch-passed-to-another-named-circuit.md)
- [A switch moved, went back and moved again](switch-went-back-at-a-takeover.md)
- [`/topology` and `/model` gave what they didn't know as modelled](topology-left-things-out.md)
- [Hand-made reports of unknown points stalled the stores](unknown-points-poisoned-the-stores.md)

## Bad data, statuses and bounds

- [An anchored bus outside its bound](anchored-outside-its-bound.md)
- [A bend that had just begun left too many buses trusted](bend-just-begun.md)
- [Branches were settled on part of the evidence](branches-settled-on-part-of-the-evidence.md)
- [An opponent that broke ended a dispute](broken-opponent-ended-a-dispute.md)
- [A cell's sigma is tens of times the global estimate's](cells-sigmas-differ.md)
- [Charging was taken for a flow, and a moved tap for a load](charging-taken-for-a-flow.md)
- [Four claims that rested on the absence of bad news](claims-without-evidence.md)
- [A closed branch was named open after a generator's trip](closed-branch-named-open.md)
- [A contested bus's sigma stopped short of its error](contested-sigma-stopped-short.md)
- [Equal copies were called different, breaker bits were ignored, and outputs changed what came](copies-bits-and-what-is-passed-on.md)
- [A dead spur outside its loose bound](dead-spur-outside-its-loose-bound.md)
- [A line's dead time made a short circuit pass for a load](dead-time-counted-beside-a-slow-station.md)
- [A dispute lapsed after a minute, or at a restart](dispute-lapsed.md)
- [`estimate` ignored a proposed correction](estimate-ignored-a-new-correction.md)
- [A short circuit that one signed end can't see](fault-hidden-from-one-end.md)
- [At one or two frames a second, a reading that once froze stayed flagged](frozen-for-good-at-low-rates.md)
- [Two frozen neighbours bore each other out](frozen-neighbours-bore-each-other-out.md)
- [Frozen phasors anchored their buses](frozen-phasors-anchored.md)
- [A frozen reading was believed again](frozen-reading-believed-again.md)
- [A gap in a current beside an unmetered line ended the memory of its trip](gap-beside-an-unmetered-trip.md)
- [A bent concentrator got honest ones accused](honest-concentrator-accused.md)
- [A load of 0 MW was taken for no load](idle-loads-taken-for-none.md)
- [A line that is open at one end lost its charging current](line-open-at-one-end.md)
- [Estimates became unreadable after switchings that changed nothing](lineage-behind-idle-steps.md)
- [One live storm seemed to have more wrong `unchecked` values than release 0.4](live-storm-has-more-wrong-values.md)
- [A load's tap changer was taken for a fixed step-up](load-tap-taken-for-a-step-up.md)
- [A trip that only a meter saw was forgotten until the stores answered](meter-only-trip-forgotten.md)
- [A moved tap got honest stations excluded](moved-tap-blames-others.md)
- [A new model's line was taken as closed, though SCADA had it open](new-line-unreported.md)
- [An old id acknowledged an incident that had spread](old-id-acknowledged-a-spread.md)
- [A new cut forgot an open breaker, if it was undone soon or came in an outage](open-breaker-forgotten-at-a-cut.md)
- [An open breaker was forgotten at a change of model](open-breaker-forgotten.md)
- [An open circuit was forgotten when a model numbered it anew](open-circuit-among-equals.md)
- [A small load that feeds an open line is flagged as an impossible injection](open-line-flags-a-small-load.md)
- [An open breaker was forgotten when its line got a new bus](open-line-with-a-new-bus.md)
- [An unchecked bus was wrong in a short circuit, and outside its loose bound](quarrel-beside-a-lone-view.md)
- [Reclosing onto a short circuit leaves a bus wrong whose station sends once a second](reclosing-beside-a-heard-slow-station.md)
- [Setting readings aside made buses more trusted](set-aside-readings-raised-trust.md)
- [The copy that was settled for lost its breaker bit](settled-copy-lost-its-bit.md)
- [Errors within the standard got honest stations excluded](shared-errors-exclude-honest-stations.md)
- [A short circuit beside a plant passed for a change of its output](short-circuit-beside-a-plant.md)
- [Sigmas ignored trips that nothing would show](sigmas-ignored-unseen-trips.md)
- [An opponent's missing frame cleared a bad signed station](silence-cleared-a-signed-station.md)
- [A site that was 60 ms slow blamed every station's clock](slow-site-blames-stations.md)
- [The trip of a load that is small in the case was forgotten](small-loads-trip-forgotten.md)
- [Trips of small spurs were missed](small-spurs-trip-missed.md)
- [A star point's sigma took a winding's ratio as tested](star-point-too-sure.md)
- [A silent sensor counted as a test of a star point](star-point-with-a-silent-sensor.md)
- [A start during an attack left `unchecked` buses wrong](start-during-an-attack.md)
- [Queries overlooked a station that came and went within their span](station-that-came-and-went.md)
- [A station with only breaker bits was never named](station-with-only-bits-unnamed.md)
- [Stations that returned frozen together were trusted](stations-returned-frozen-together.md)
- [A bound failed in a frame that straddles an event, on a solver with no history](straddling-frame-with-no-history.md)
- [A swing was taken for a freeze](swing-taken-for-a-freeze.md)
- [A trip after a short circuit was missed for good](trip-after-a-fault-missed.md)
- [A metered line's trip went untold while its far end's station was silent](trip-beside-a-silent-station.md)
- [Why some `unchecked` buses are still wrong](unchecked-buses-that-stay-wrong.md)
- [An unchecked bus was wrong during a short circuit](unchecked-in-a-short-circuit.md)
- [A reading that was not seen to move left its bus trusted](unmoved-reading-left-its-bus-trusted.md)
- [A value carried across a branch that had lost its flow](values-across-a-lost-flow.md)
- [Zero currents darkened a third of the grid](zero-currents-darken-the-grid.md)

## Frequencies, flows and angles

- [An angle between two islands spun as `checked`](angle-spins-across-unmetered-lines.md)
- [An angle was given across a split whose parts slipped](angle-was-given-across-a-slip.md)
- [With two cells, the mainland got an island's frequency](cells-exchanged-islands-frequencies.md)
- [Cells on different islands shared a frequency](cells-shared-a-frequency.md)
- [A flow or an angle that trusted too much of the branches](derived-from-what-nobody-vouched-for.md)
- [Frequencies, flows and angles claimed too much](derived-values-too-sure.md)
- [An island at 68 Hz got its area's frequency](fast-island-got-its-areas-frequency.md)
- [Floats spoilt the flows of very short branches](floats-spoilt-short-branches-flows.md)
- [Flows and angles had a status that they hadn't earned](flows-and-angles-borrow-a-status.md)
- [A frequency came from stations that showed nothing of it](frequency-from-stations-that-show-none.md)
- [An area's frequency came from the wrong stations](frequency-from-the-wrong-stations.md)
- [The console's History trusted a frequency that two cells disagreed on](history-trusted-a-disputed-frequency.md)
- [A transformer's impedance stayed as its tap moved](impedance-stayed-as-a-tap-moved.md)
- [A table's floats spoilt the flow on a bus tie](tables-spoilt-short-flows.md)

## Estimators, their agreement and their history

- [Just after paused estimators woke, `history` lacked old estimates and exited with 0](history-on-waking.md)
- [`history` exited with 0 and lacked published estimates](history-trusted-old-accounts.md)
- [`history` was called whole while estimates waited where no store heard](history-whole-while-unsaved.md)
- [A run with no stations marked a complete history as unknown](idle-run-forgot-an-orderly-stop.md)
- [Late frames made no correction after a short cut, or in a crowd](late-frames-made-no-correction.md)
- [Frames that came late went by a later model](late-frames-went-by-a-later-model.md)
- [A gateway's learner could pass a decision on twice](learner-passes-a-decision-on-twice.md)
- [A long pause lost a published estimate, and `history` exited with 0](long-pause-dropped-a-vote.md)
- [With a long wait, `forward` could open before it knew its stations' signals](long-wait-outlasts-learning.md)
- [A new cell estimated before its model held](new-cell-estimates-early.md)
- [An orderly stop of three estimators left a doubt on whole history](orderly-stop-spoilt-history.md)
- [Published estimates never reached history, and history didn't say so](published-estimate-not-in-history.md)
- [After an orderly outage under 2 s, a complete history was marked as unknown](quick-restart-hid-true-horizons.md)
- [`restart` and `resume` went wrong at a bad time, or when run again](restart-at-a-bad-time.md)
- [A restart hid a loss that only the estimators knew of](restart-before-the-estimators-tell.md)
- [`replay` said `differs` of estimates that waited through a change of `model_error`](spooled-estimate-forgot-its-model-error.md)
- [A cut-off majority's thin estimates were never corrected](thin-estimates-never-corrected.md)
- [Replicas that heard too few stations kept their turns](thin-replicas-keep-their-turns.md)
- [An estimate was missing from history, with no mark, when its third voter restarted](third-voter-restarted-unheard.md)
- [A twin corrected an estimate from other frames than its author had](twin-corrects-from-other-frames.md)
- [An estimator that slept through a change of the model took its turn at once](woken-estimator-used-old-model.md)

## Stores and the archive

- [Frames of a clock that was behind by more than the retention time weren't archived](behind-past-retention.md)
- [A store's catch-up waited for other programs' writes](catch-up-waited-for-other-programs.md)
- [Disks that were replaced two at a time were recorded as a loss](caught-up-before-it-was-written.md)
- [A store vouched for a copied folder that wasn't on its disk yet](copied-folder-not-synced.md)
- [Repair left two copies though three would have fitted](copies-that-fit-left-out.md)
- [Damage on three stores left a window in doubt though no frame was lost](damage-on-three-stores.md)
- [A damaged index cost a segment's sound blocks, and that could go untold](damaged-index-cost-sound-blocks.md)
- [A damaged length ended a file of frames](damaged-length-ends-a-file.md)
- [A damaged `origin` file ended a recorded loss](damaged-origin-ended-a-loss.md)
- [A deleted host name was still dialled](deleted-name-still-dialled.md)
- [A store that stood still deleted a window after its hold was Saved](deleting-store-stands-still.md)
- [`doctor` missed the removal of a window's later segments](doctor-missed-removed-later-segments.md)
- [`doctor` missed segments that had gone from all their stores](doctor-missed-vanished-segments.md)
- [`doctor` said that retention waits for the upgrade](doctor-said-retention-waits.md)
- [An emptied archive read as complete](emptied-archive-read-as-complete.md)
- [Damage to deleted frames was called a loss](false-loss-of-deleted-frames.md)
- [Five estimators on empty disks leave a hole that `history` calls complete](five-disks-at-once-hide-a-loss.md)
- [Five empty disks were taken for a new site](five-empty-disks.md)
- [A receipt that a store might not read was never mended](forbidden-receipt-never-mended.md)
- [An owned concentrator could fill the stores with signed stations' forgeries](forgeries-fill-the-stores.md)
- [Full disks deleted a held window, and could not delete one kind](full-disks-and-deletion.md)
- [Full disks, or a stale stop mark, hid lost estimates](full-disks-hide-lost-estimates.md)
- [A site that had filled up couldn't be given another store](full-site-takes-no-store.md)
- [A full store that restarted couldn't compare more than eight windows](full-store-cannot-compare.md)
- [Full stores could neither be restarted with a higher cap nor catch up](full-stores-cannot-restart.md)
- [`restart` couldn't give full stores a shorter retention time](full-stores-never-get-a-shorter-retention.md)
- [A store that reached only one other deleted nothing](half-cut-store-deleted-nothing.md)
- [`doctor` forgot a loss in a held span](held-loss-forgotten.md)
- [A hang-up or an event hid an unannounced change that came before it](hold-hid-an-earlier-change.md)
- [A hold said Saved, and stores deleted the span](hold-saved-yet-deleted.md)
- [A span whose frames survived read as deleted](kept-span-reads-as-deleted.md)
- [A known loss was written off, or hidden, and reads called the span whole](known-loss-forgotten.md)
- [Any three stores could tell a replica that no breaker was open](last-estimates-from-any-three-stores.md)
- [Stores that had forgotten a hold gave leave to delete it](leave-from-stores-that-forgot.md)
- [Losses with three old disks, five empty ones, or a newcomer's went unnoticed](old-disks-read-as-whole.md)
- [A store with an old `retention_s` deleted its copies](old-retention-returns.md)
- [Another estimator's floor hid an old snapshot](old-snapshot-hidden-by-a-floor.md)
- [An estimator vouched for an old snapshot without a witness](old-snapshot-vouched-for-without-a-witness.md)
- [One estimator's unreadable file stopped summaries and retention everywhere](one-unreadable-file-stopped-retention.md)
- [Python's `Archive` waited for a silent name server past its timeout](python-archive-waited-for-a-name-server.md)
- [Quorums counted stores, not machines](quorums-counted-stores-not-machines.md)
- [After a changed `rate`, an export was empty at exit 0](rate-changed-empties-reads.md)
- [Three stores on recent snapshots hid a loss](recent-snapshots-hide-a-loss.md)
- [Releasing a hold freed every span of that name](release-freed-every-hold-of-a-name.md)
- [`roster remove` stopped waiting for frames at the first failed status request](removal-took-a-restart-for-an-empty-disk.md)
- [Repair left two copies while another member had room](repair-ignores-room-elsewhere.md)
- [Repair skipped windows that a store had copied and given up](repair-skips-what-it-dropped.md)
- [No estimator could restart while two others' disks hung](restart-beside-hung-disks.md)
- [After all stores restart, stand-ins' parts are compared again](restart-of-all-compares-again.md)
- [Three restarted estimators waited for the other two's disks](restart-waited-for-stalled-disks.md)
- [`retention SITE 0` went on deleting estimates](retention-zero-still-deleted.md)
- [Three disks that were replaced in turn left a hole that `history` called complete](rolling-disks-hid-a-loss.md)
- [An estimator that starts twice forgets that its disk was old](second-start-forgot-an-old-disk.md)
- [One store with a full or hung disk stopped the others' catch-up and repair](sick-store-stops-others.md)
- [A clock that was whole seconds behind lost its remark at a window's edge](slow-clock-at-a-windows-edge.md)
- [Retention deleted a slow station's frames early](slow-station-expires-early.md)
- [Stores that were short of processor time never caught up after a total power cut](slow-stores-never-caught-up.md)
- [A power cut during a stall of the disks hid its loss](stall-hides-a-power-cuts-loss.md)
- [Stalled disks stopped the estimates](stalled-disks-stop-estimates.md)
- [A restart hid a third fault in a window without a receipt](third-fault-hidden-by-a-restart.md)
- [Damage to a last copy was written off beside two new disks](third-fault-written-off.md)
- [With two stores gone, a third that restarts can't catch up](third-store-cannot-catch-up.md)
- [A store claimed three copies before it had caught up](three-copies-before-the-catch-up.md)
- [`three_copies` was claimed while the only copy was away](three-copies-claimed-without-a-quorum.md)
- [Three disks that were emptied in a moment left a hole that `history` called complete](three-disks-at-once-hid-a-loss.md)
- [Three disks replaced at once read as whole](three-empty-disks-read-as-whole.md)
- [Two lost machines were recorded as a loss of the whole archive](two-machines-counted-as-three-disks.md)
- [A file without permission to read stopped a store, and the others' catch-up](unreadable-file-stops-store.md)
- [Files that couldn't be read passed for missing ones](unreadable-files-passed-for-missing.md)
- [Files that couldn't be read were replaced](unreadable-files-were-replaced.md)
- [One damaged block was recorded as a loss, as it had a frame that was never saved](unsaved-frame-made-a-loss.md)
- [One file that couldn't be opened stopped a store, and every other's catch-up](unusable-file-stops-store.md)

## Summaries, trends, exports and replay

- [A trend showed forgeries, and `completeness` blamed removed stations](archive-reads-that-mislead.md)
- [A `c37118` export had no remarks](c37118-export-had-no-remarks.md)
- [`completeness` hid a silent station, and HTTP's counted the future](completeness-by-wrong-dates.md)
- [Deleted windows were summarized again, with a lasting doubt](deleted-windows-were-summarized-again.md)
- [Some figures used doubtful readings, and didn't say so](doubtful-frames-in-figures.md)
- [Time before the site existed counted as frames lost](frames-due-before-the-site.md)
- [A store that reached only one other stopped all summaries](half-cut-store-stopped-summaries.md)
- [The archive's interfaces gave different values and doubts](interfaces-of-the-archive-disagreed.md)
- [A query went by one model or roster for its whole span](query-misses-an-earlier-model.md)
- [Estimating afresh used unfit frames and forgot open breakers](replay-afresh-wrong.md)
- [`replay` said `differs` once `model_error` had changed](replay-after-model-error.md)
- [Replay called honest corrections different after a failover](replay-differed-after-a-failover.md)
- [Replay called right estimates different after three stores paused](replay-differed-after-a-pause-of-the-stores.md)
- [Replay called honest estimates different after a tap had moved](replay-differs-after-a-tap-move.md)
- [`replay` dropped SCADA's switching when it tried another model](replay-dropped-scada-for-another-model.md)
- [`replay --out` solved without SCADA's switching, and didn't say so](replay-forgot-scada.md)
- [Replay missed orders that fell in an outage](replay-missed-orders.md)
- [`replay` said `differs` of estimates that only a gateway had kept](replay-of-what-a-gateway-kept.md)
- [Replay passed any status](replay-passed-any-status.md)
- [Sound summaries of deleted time were hidden or doubted](sound-summaries-doubted-or-hidden.md)
- [Summaries counted segments that were removed from stopped stores](summaries-counted-removed-segments.md)
- [Summaries hid lost frames](summaries-hid-lost-frames.md)
- [A trend of deleted time gave up early](trend-of-deleted-time-gave-up-early.md)
- [A trend waited for a hung store again at each step](trend-waited-again-at-each-step.md)
- [Trends guessed what was deleted](trends-guessed-what-was-deleted.md)
- [`trend` dropped a frequency's sign, and a new bus's history was refused](trends-sign-and-a-new-buss-history.md)
- [Trends and summaries used frames whose MAC nobody had checked](trends-used-unchecked-macs.md)
- [Summaries that release 0.4 made without the MAC secret stayed as they were](unverified-summaries-stayed.md)
- [A wrong model hash was searched for at length](wrong-model-hash-searched-for-long.md)

## Gateways and subscribers

- [A client's pause left its skips late for a whole outage](a-pause-left-skips-late.md)
- [A subscriber began on its own wrong clock](a-subscriber-began-on-its-own-wrong-clock.md)
- [A gateway that had been away guessed, and 68 Hz was told as 53](absent-gateway-guessed-times.md)
- [Subscribers hung, or lost estimates untold, as their bus left a lost cell](bus-leaves-a-lost-cell.md)
- [A subscriber on a busy loop waited for ever](busy-subscriber-waits-for-ever.md)
- [Clients skipped estimates that a gateway had](clients-skip-what-is-there.md)
- [HTTP streams got corrections with no buses after a new cut](corrections-with-no-buses.md)
- [A failed refresh of the metadata ended a healthy STTP subscription](failed-refresh-ends-subscription.md)
- [A former cell's corrections were missed with no notice](former-cell-given-up-in-silence.md)
- [One cell's first version looked like the whole grid's](late-cell-looked-like-the-whole-grid.md)
- [`history` lacked a late correction and didn't say so](late-correction-missing-untold.md)
- [Late records, late second versions, and skips under strain](late-records-and-second-versions.md)
- [Missed corrections went untold, and others were told falsely](missed-corrections-untold.md)
- [A subscriber was told of more missed corrections than it lacked in the end](missed-count-above-the-final-lack.md)
- [No notice of missed corrections if the estimators restarted meanwhile](no-notice-after-all-restart.md)
- [Parts of different models were joined as one](parts-of-two-models-joined.md)
- [`in_pieces` repeated or dropped time as summer time began or ended](pieces-across-a-clock-change.md)
- [Subscribers stayed on a lost cell, or lost a former cell's corrections](recut-leaves-subscribers-behind.md)
- [Four ways in which a new cut lost or repeated records](recut-loses-or-repeats-records.md)
- [One HTTP request aborted a gateway](refusal-aborts-gateway.md)
- [A relay freed a subscription inside that subscription's callback](relay-use-after-free.md)
- [A second *want* on one link killed a gateway](second-want-kills-gateway.md)
- [A slow subscriber got old estimates with no sign](slow-subscriber-got-no-sign.md)
- [A gateway that was cut off refused a new bus, and ended the client](stale-gateway-refuses-a-new-bus.md)

## The console and HTTP

- [A chart showed an oscillation of 0.82 Hz as one of 0.18 Hz](chart-aliased-an-oscillation.md)
- [An open console died when a gateway's machine was replaced](console-died-with-a-replaced-gateway.md)
- [The console's lists and plots said what wasn't so](console-dropped-its-doubts.md)
- [The console's slow banner, and its lesser faults](console-lesser-faults.md)
- [The console said what wasn't so, and lost the operator's note](console-says-what-is-not-so.md)
- [The console said that the grid was split across a closed coupler](console-split-across-a-coupler.md)
- [A dashboard panel had no data on a healthy site](empty-panel-on-a-healthy-site.md)
- [A gateway kept the memory of its queries](gateway-kept-its-queries-memory.md)
- [The console said NO ALARMS over a dark grid](green-banner-over-a-dark-grid.md)
- [`POST /changes` ignored keys that it didn't know](http-change-ignored-unknown-keys.md)
- [A flood of connections delayed new HTTP users](http-flood-delayed-new-users.md)
- [An order over HTTP was dated by its gateway's clock](http-order-by-a-wrong-clock.md)
- [An HTTP stream didn't follow its bus out of a lost cell](http-stays-on-a-lost-cell.md)
- [Over HTTP/1.0 an answer that was cut off looked whole](http10-cut-off-looks-whole.md)
- [Over HTTP/1.0 with keep-alive, a long answer was an empty 200](http10-keep-alive-empty-answer.md)
- [One caller held up a node, or every other caller](one-caller-holds-up-the-rest.md)
- [One viewer's slow downloads held up everyone's](one-viewer-took-all-downloads.md)
- [Requests within the limits took gigabytes of a gateway](requests-took-gigabytes.md)
- [A seventh tab of the console didn't load](seventh-tab-did-not-load.md)

## C37.118 and STTP output

- [`forward` sent filler at changes of the site, and `output` stopped for good after a new authority](forward-at-changes.md)
- [A pause of `forward` turned frames that had come in time into filler](forward-blamed-frames-for-its-pause.md)
- [`forward` with a long wait dropped a prompt client](forward-drops-a-prompt-client.md)
- [`forward` gave up a stalled link whose frames it would still have waited for](forward-hangs-up-within-its-wait.md)
- [`forward` waited only 2 s, whatever its wait](forward-ignores-a-long-wait.md)
- [`forward` sent filler when its old certificate was retired](forward-kept-its-old-certificate.md)
- [`forward` sent filler for a station that took up a new key at once](forward-learnt-a-key-late.md)
- [`forward` passed on an unverified lone copy as good](forward-passes-a-lone-copy.md)
- [With all 16 places taken, `forward` sent filler at `credential retire`](no-place-for-a-renewed-forwarder.md)
- [A slip in partners.csv aborted `forward` and `status`](partners-row-frees-twice.md)
- [`forward` never delivered a digital word that came once a second](slow-digital-word-never-forwarded.md)

## Events, alarms and incidents

- [An alarm ended, or stayed open, whatever its values did](alarms-ended-by-guesses.md)
- [An outage of the estimates ended every incident](an-outage-of-the-estimates-ended-every-incident.md)
- [The webhook never sent the correction of an event that had ended](corrections-of-ended-events-went-unsent.md)
- [The detectors didn't allow for slow stations, sections and couplers](detectors-slow-stations-and-couplers.md)
- [Events that were no single clean step](events-through-a-filter.md)
- [Events that were false, too sure or untold](events-too-sure.md)
- [Events that the grid never had](false-events.md)
- [A gateway didn't list the incidents that it had missed](gateway-lacked-ended-incidents.md)
- [An alarm that was held back after a gap was lost at a restart](held-alarm-lost-at-a-restart.md)
- [An alarm that was held back swallows the next (open)](held-alarm-swallows-the-next.md)
- [An incident named 300 unchanged lines](incident-named-unchanged-lines.md)
- [Incidents went with the gateways' disks](incidents-went-with-the-gateways-disks.md)
- [Among slow stations an island was told 6 s late, and with that time](island-late-among-slow-stations.md)
- [Limits changed without a trace, and the webhook showed its secret](limits-changed-without-a-trace.md)
- [What a sweep of mixed troubles found](mixed-troubles.md)
- [Three of our fixes hid events, and others were incomplete](our-alarm-fixes-hid-events.md)
- [A quick restart of the watching gateway lost an alarm](quick-restart-lost-an-alarm.md)
- [Readers missed versions of events](readers-missed-versions-of-events.md)
- [A restart of the gateways split an incident](restart-split-an-incident.md)
- [At a low rate, an event kept no frames](slow-sites-events-kept-nothing.md)
- [A station that is slower than the site raised no incident](slow-station-raised-no-incident.md)
- ["Watched" meant only that a gateway was running](watched-meant-only-running.md)
- [The webhook kept the gateways and revocations of its start](webhook-kept-its-first-gateways.md)
- [The webhook waited 15 s at each poll while a gateway hung](webhook-waited-for-a-hung-gateway.md)

## Planning, commissioning and calibration

- [`commission` applied its remedy twice](commission-applied-a-remedy-twice.md)
- [`commission` changed a healthy station to match a bad one](commission-mended-a-healthy-station.md)
- [`commission` passed reversed currents](commission-passes-reversed-currents.md)
- [`commission` passed a wrong ratio on a current that nothing checks](commission-passes-wrong-ratios.md)
- [`plan` called buses observable that never got a value](plan-left-buses-dark.md)
- [`plan` promised anchors that the estimator doesn't give](plan-promises-too-much.md)
- [`plan` counted on stations that had been removed](plan-used-a-stale-model.md)

## Changes of the model and the roster

- [A new concentrator pushed an old one off a station's list](a-new-concentrator-pushed-an-old-one-off-the-list.md)
- [`model activate` took a new concentrator off the lists of devices that push](activation-undoes-a-new-concentrator.md)
- [`model activate` undid a saved `station add`](activation-undoes-station-add.md)
- [A cancelled model undid a later activation](cancelled-model-undid-an-activation.md)
- [A switch, tap or new bus never reached a cell that was far from it](change-misses-a-cell.md)
- [A change that was undone before its configuration came was exported wrong](change-undone.md)
- [A command passed over a change that it couldn't read](command-passed-over-an-unreadable-change.md)
- [Commands dropped something without a word](commands-that-dropped-something.md)
- [Constants of time that only fitted the default settings](constants-against-the-settings.md)
- [An edit was repeated wrongly on another model](edits-repeated-wrongly.md)
- [Nodes with empty disks outvoted a saved switch](empty-disks-outvote-a-change.md)
- [A model that had been active undid a later `station add`](former-model-undoes-station-add.md)
- [`init` left feeds to two machines, and some stations to one zone](init-left-two-gateways-and-lists-in-one-zone.md)
- [Lists of concentrators shared zones and machines](lists-of-concentrators-shared-zones-and-machines.md)
- [A rollback or activation undid `upgrade` and `regroup`, or dropped an order](models-undo-the-systems-edits.md)
- [A rollback just before a scheduled model cancelled it](rollback-cancels-a-scheduled-model.md)
- [One rollback undid two changes](rollback-undid-two-changes.md)
- [A change of the roster left two copies, and an empty newcomer vouched for a read](roster-change-leaves-two-copies.md)
- [Adding or removing a store put three of a shard's five in one zone](roster-change-spoils-zones.md)
- [A model scheduled for tomorrow acted today](scheduled-model-acts-today.md)
- [`model shadow` approved a model that read no channel](shadow-passes-a-dark-grid.md)
- [`model shadow` passed a fault of a station that reports slowly](shadow-passes-a-slow-stations-fault.md)
- [A staged model dealt all stations anew](staged-model-deals-stations-anew.md)
- [Staging a model moved Ed25519 stations to the MAC](staging-moves-stations-to-the-mac.md)
- [`status` called running nodes down on a crowded machine](status-on-a-crowded-machine.md)
- [`status` was ready by an idle relay, and not ready at one frame a second](status-ready-by-an-idle-relay.md)
- [A change that only a lost node had undid a saved one](stranded-change-undoes-a-saved-one.md)
- [Two changes both said Saved, and one was undone](two-changes-both-saved.md)
- [Misread frames were forgotten before a configuration could mark them](unconfirmed-for-too-long.md)

## Access, keys and certificates

- [A ban and its end never reached the bundles](a-ban-never-reached-the-bundles.md)
- [A bundle of agents forgot a station](a-bundle-of-agents-forgot-a-station.md)
- [A key ended by the operator's clock](a-key-ended-by-the-operators-clock.md)
- [A renewal undid a removal](a-renewal-undid-a-removal.md)
- [An agent whose clock was ahead stopped signing early](agent-stopped-signing-early.md)
- [A banned concentrator admitted a removed user](banned-concentrator-admits-removed-user.md)
- [`bundle` never mended a change that a full disk had cut short](bundle-never-mends-a-change.md)
- [Every agent took its site for release 0.1](bundles-hid-the-release.md)
- [Commands that refreshed bundles at once failed](bundles-refreshed-at-once.md)
- [A restored site acknowledged frames that it then took for forged](frames-under-lost-keys.md)
- [A gateway went on signing with its old certificate](gateway-signs-with-its-old-certificate.md)
- [A model came into force without its stations' credentials](model-in-force-without-its-credentials.md)
- [Stations with one path missed estimates when their concentrator's certificate was retired](one-path-at-a-new-certificate.md)
- [A removed user went on making changes and downloading](removed-user-goes-on.md)
- [A retired authority's links stayed open, and a new credential was missed](retired-authoritys-links-stay.md)
- [Retiring a user's certificate cost its subscribers estimates](retired-certificate-left-a-gap.md)
- [Rotating the keys skipped the stations of staged and former models](rotation-skipped-staged-stations.md)
- [A second `meridian scada` on a trial site revokes the first one's token](second-feeder-revokes-the-firsts-token.md)
- [A refused command replaced a key, and a saved one threw its key away](secret-apart-from-its-change.md)
- [Trust went on after it was withdrawn or had expired](trust-outlasts-its-end.md)
- [Two nodes that were cut off together served a removed user without end](two-cut-off-nodes-serve-the-removed.md)

## Backups, restores and upgrades

- [A backup copied the stores' reserves](backup-copied-the-reserve.md)
- [Mending, or a stopped prune, deleted a backup's only copy](backup-deleted-its-only-copy.md)
- [A run forgot a page that it couldn't see](backup-forgot-a-missing-page.md)
- [A backup gave up its good keys, and a sound one didn't restore](backup-gave-up-its-good-keys.md)
- [A backup just after the upgrade from 0.3 exited with 3](backup-just-after-an-upgrade.md)
- [One damaged index cost a backup a page of summaries](backup-lost-a-page-with-its-index.md)
- [A backup exited with 0 after the stores had lost saved frames](backup-missed-a-loss.md)
- [A backup could miss a failed write](backup-missed-failed-writes.md)
- [A backup vouched for frames that its disk was given later](backup-older-than-a-repair.md)
- [A backup was trusted though another disk had taken its place](backup-outlived-two-losses.md)
- [A run into an older hard-linked copy spoilt the newer copies' summaries](backup-overwrote-a-linked-copy.md)
- [Backups of stores that hadn't caught up hid a loss](backups-from-before-a-catch-up.md)
- [One bad sector in a summary's file stopped the whole restore](bad-sector-stopped-a-restore.md)
- [Disks replaced before an upgrade from 0.1 forgot what retention had deleted](deleted-span-forgotten-before-upgrade.md)
- [Losses of disks went untold in and after an upgrade](disks-lost-around-an-upgrade.md)
- [A new site obeyed an earlier site's changes](earlier-sites-changes-obeyed.md)
- [Release 0.1's `watch` stopped at a model with limits](first-release-stops-at-limits.md)
- [Frames that 0.1 stored were scaled twice](first-releases-frames-scaled-twice.md)
- [A backup on a full disk couldn't be pruned](full-backup-could-not-be-pruned.md)
- [A killed restore of a machine refused to run again](killed-restore-refused-to-go-on.md)
- [Five old disks forgot an open breaker in the middle of an upgrade](old-disks-in-an-upgrade.md)
- [Restoring one machine made a healthy site doubt a month](one-restored-machine-spoilt-a-month.md)
- [Open breakers were forgotten with five disks in the middle of an upgrade](open-breaker-forgotten-in-an-upgrade.md)
- [A store that was only switched off spoilt the others' backups](outage-spoilt-backups.md)
- [A site that was restored in part spoilt its full backup](partial-restore-spoilt-its-backup.md)
- [Pruning on a full disk erased what a restore had rescued](pruning-erased-what-a-restore-rescued.md)
- [Pruning on a full disk spoilt a hard-linked copy of the backup](pruning-spoilt-a-linked-copy.md)
- [Programs of 0.3 misread an upgraded site's archive](release-0-3-misread-the-archive.md)
- [What a lost site made after its backup stayed valid](restore-forked-the-site.md)
- [After a restore, no bundle could be made if a node or station had been added](restore-lacks-newcomers.md)
- [A restored folder could issue nothing, or handed out what the site had ended](restored-folder-hands-out-ended-keys.md)
- [A restored folder put an old `retention_s` in force](restored-folder-shortened-retention.md)
- [A restored folder put a retired authority back in trust](restored-folder-trusted-a-retired-authority.md)
- [A restored site took old switch positions for fresh](restored-positions-passed-for-fresh.md)
- [A restored site deleted the archive that had just been rescued](restored-site-deleted-its-archive.md)
- [A restored site doubted data that it had whole](restored-site-doubted-its-past.md)
- [A backup that took a while vouched for files that it lacked](slow-backup-hid-a-loss.md)
- [Running subscribers stayed dark after a restore](subscribers-dark-after-a-restore.md)
- [Two restores of one backup could give a station the same key number](two-restores-gave-one-key-number.md)
- [A gateway that hadn't read the stores called a restored feed fresh](unread-stores-made-a-restored-feed-fresh.md)

## Clocks, links and threads

- [A bus's allowance rounded to less than nothing](allowance-rounded-below-zero.md)
- [A clock that was ahead at boot left a future model in force](boot-clock-picks-a-future-model.md)
- [A replica that settled by the clock vouched for horizons that it had forgotten](clock-settled-replica-vouches.md)
- [Clocks that were wrong at a start were believed](clocks-wrong-at-a-start.md)
- [Any late frames let a stepped clock take over](late-frames-free-wrong-clocks.md)
- [A name's address was forgotten in an outage of the name server](name-forgotten-in-an-outage.md)
- [A start believed clocks that every other machine contradicted](other-machines-clocks-unasked.md)
- [A proven time yielded to wrong clocks](proven-time-given-up.md)
- [A silent name server stalled every dial](silent-name-server.md)
- [Skips went back in time after a start with clocks ahead](skips-of-the-future.md)
- [Clocks that were slewed were followed without limit](slewed-clocks-followed.md)
- [Three wrong clocks took the feed into the future and back](three-clocks-take-the-feed-ahead.md)
- [An agent forgot the time that it had been told](told-time-forgotten.md)
- [Two wrong clocks of four moved the cluster's time](two-clocks-of-four-move-time.md)
- [A gateway that was stopping used a worker that it had destroyed](worker-calls-back-after-its-end.md)

## Tests and benchmarks

- [The history checker excused too many marks](checker-excused-marks.md)
- [Some tests of fixed bugs were looser than those that they replaced](replaced-tests-were-looser.md)
- [A test of an unreported split failed by chance](split-test-drew-its-bus-by-the-clock.md)
- [A test expected a second's frames in one binary table](test-expected-one-table-for-a-second.md)
- [A test expected a device's first concentrator to start first](test-expects-the-first-reader-to-start-first.md)
- [A test took a missing bound for a missing frequency](test-takes-no-bound-for-no-frequency.md)
- [A port that a test had chosen was taken before its program listened](tests-port-was-taken.md)
- [Tests raced with their own sites, and with other tests for the disk](tests-raced-with-their-sites-and-the-disk.md)
- [An expected failure could pass, and a test drew a fault that is rightly untold](tests-that-drew-their-fault-or-missed-their-bug.md)
- [Three tests could fail by chance, and the network's fuzz targets didn't compile](tests-that-failed-by-chance.md)
- [Two tests took a passing state for a lasting one](tests-that-took-a-passing-state-for-a-lasting-one.md)
- [A test of the upgrade failed now and then, and the one from a release never ran](upgrade-test-fails-now-and-then.md)
