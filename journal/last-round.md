# The round of fixes after release 0.2

Models tested release 0.2 (`10f388f`), and then each fix. [bugs/](bugs) has a file for each bug or cause, with its test and its cost. *K* numbers are of a list of the bugs that were
admitted before the round; the others are testers' finds. The [README](../docs/known-issues.md) has the trigger and test of each that is open.

## Fixed

Nearly every file in bugs/ is of a fix. Many say what they leave, and the later tables name the worst of that. These are the worst of the testers' finds:

| Area | Bugs |
|---|---|
| Saved frames | [repair-skips-what-it-dropped](bugs/repair-skips-what-it-dropped.md), [roster-change-leaves-two-copies](bugs/roster-change-leaves-two-copies.md), [roster-change-spoils-zones](bugs/roster-change-spoils-zones.md), [hold-saved-yet-deleted](bugs/hold-saved-yet-deleted.md), [leave-from-stores-that-forgot](bugs/leave-from-stores-that-forgot.md), [restored-folder-shortened-retention](bugs/restored-folder-shortened-retention.md), [sick-store-stops-others](bugs/sick-store-stops-others.md), [quorums-counted-stores-not-machines](bugs/quorums-counted-stores-not-machines.md) |
| Reads that looked whole | [known-loss-forgotten](bugs/known-loss-forgotten.md), [three-empty-disks-read-as-whole](bugs/three-empty-disks-read-as-whole.md), [old-disks-read-as-whole](bugs/old-disks-read-as-whole.md), [backup-older-than-a-repair](bugs/backup-older-than-a-repair.md), [rate-changed-empties-reads](bugs/rate-changed-empties-reads.md), [history-whole-while-unsaved](bugs/history-whole-while-unsaved.md), [http10-cut-off-looks-whole](bugs/http10-cut-off-looks-whole.md), [third-fault-written-off](bugs/third-fault-written-off.md), [slow-backup-hid-a-loss](bugs/slow-backup-hid-a-loss.md), [disks-lost-around-an-upgrade](bugs/disks-lost-around-an-upgrade.md) |
| Models and cells | [scheduled-model-acts-today](bugs/scheduled-model-acts-today.md), [change-misses-a-cell](bugs/change-misses-a-cell.md), [parts-of-two-models-joined](bugs/parts-of-two-models-joined.md), [new-cell-estimates-early](bugs/new-cell-estimates-early.md), [switch-on-the-wrong-circuit](bugs/switch-on-the-wrong-circuit.md), [stranded-change-undoes-a-saved-one](bugs/stranded-change-undoes-a-saved-one.md), [model-hash-by-processor](bugs/model-hash-by-processor.md), [release-ended-a-siblings-setting](bugs/release-ended-a-siblings-setting.md), [open-line-with-a-new-bus](bugs/open-line-with-a-new-bus.md), [switch-lapsed-in-a-split-line](bugs/switch-lapsed-in-a-split-line.md), [activation-undoes-a-new-concentrator](bugs/activation-undoes-a-new-concentrator.md), [rollback-undid-two-changes](bugs/rollback-undid-two-changes.md), [cancelled-model-undid-an-activation](bugs/cancelled-model-undid-an-activation.md) |
| Values | [anchored-outside-its-bound](bugs/anchored-outside-its-bound.md), [fault-hidden-from-one-end](bugs/fault-hidden-from-one-end.md), [events-through-a-filter](bugs/events-through-a-filter.md), [values-across-a-lost-flow](bugs/values-across-a-lost-flow.md), [frozen-reading-believed-again](bugs/frozen-reading-believed-again.md), [frequency-from-the-wrong-stations](bugs/frequency-from-the-wrong-stations.md), [zero-currents-darken-the-grid](bugs/zero-currents-darken-the-grid.md), [open-breaker-forgotten-at-a-cut](bugs/open-breaker-forgotten-at-a-cut.md), [small-loads-trip-forgotten](bugs/small-loads-trip-forgotten.md), [station-with-only-bits-unnamed](bugs/station-with-only-bits-unnamed.md) |
| Devices | [devices-fail-over-in-cells](bugs/devices-fail-over-in-cells.md), [silent-name-server](bugs/silent-name-server.md), [clock-judged-on-arrival](bugs/clock-judged-on-arrival.md), [frames-awaiting-a-configuration](bugs/frames-awaiting-a-configuration.md), [held-frames-lost-at-release](bugs/held-frames-lost-at-release.md), [reader-gives-up](bugs/reader-gives-up.md), [copies-bits-and-what-is-passed-on](bugs/copies-bits-and-what-is-passed-on.md), [two-changes-between-configurations](bugs/two-changes-between-configurations.md), [restart-dropped-a-backlog](bugs/restart-dropped-a-backlog.md), [banned-reader-kept-its-device](bugs/banned-reader-kept-its-device.md), [lists-of-concentrators-shared-zones-and-machines](bugs/lists-of-concentrators-shared-zones-and-machines.md), [agent-boots-into-a-future-model](bugs/agent-boots-into-a-future-model.md), [pushed-change-at-the-rise-of-bit-10](bugs/pushed-change-at-the-rise-of-bit-10.md) |
| Feeds | [five-empty-disks](bugs/five-empty-disks.md), [clock-settled-replica-vouches](bugs/clock-settled-replica-vouches.md), [slewed-clocks-followed](bugs/slewed-clocks-followed.md), [missed-corrections-untold](bugs/missed-corrections-untold.md), [clients-skip-what-is-there](bugs/clients-skip-what-is-there.md), [recut-loses-or-repeats-records](bugs/recut-loses-or-repeats-records.md), [thin-replicas-keep-their-turns](bugs/thin-replicas-keep-their-turns.md), [a-subscriber-began-on-its-own-wrong-clock](bugs/a-subscriber-began-on-its-own-wrong-clock.md), [a-pause-left-skips-late](bugs/a-pause-left-skips-late.md), [stale-gateway-refuses-a-new-bus](bugs/stale-gateway-refuses-a-new-bus.md) |
| Crashes and access | [refusal-aborts-gateway](bugs/refusal-aborts-gateway.md), [second-want-kills-gateway](bugs/second-want-kills-gateway.md), [relay-use-after-free](bugs/relay-use-after-free.md), [removed-user-goes-on](bugs/removed-user-goes-on.md), [one-caller-holds-up-the-rest](bugs/one-caller-holds-up-the-rest.md), [rotation-skipped-staged-stations](bugs/rotation-skipped-staged-stations.md), [a-renewal-undid-a-removal](bugs/a-renewal-undid-a-removal.md) |
| Tools | [secret-apart-from-its-change](bugs/secret-apart-from-its-change.md), [restored-folder-hands-out-ended-keys](bugs/restored-folder-hands-out-ended-keys.md), [restart-at-a-bad-time](bugs/restart-at-a-bad-time.md), [files-misread](bugs/files-misread.md), [commission-applied-a-remedy-twice](bugs/commission-applied-a-remedy-twice.md), [old-id-acknowledged-a-spread](bugs/old-id-acknowledged-a-spread.md), [console-says-what-is-not-so](bugs/console-says-what-is-not-so.md) |

Of the admitted ones, these are fixed. A star means that a part is in a later table.

| K | Bug | Account |
|---|---|---|
| 1* | A published estimate was missing from history, untold | [published-estimate-not-in-history](bugs/published-estimate-not-in-history.md) |
| 2 | Open breakers were forgotten with five disks | [open-breaker-forgotten](bugs/open-breaker-forgotten.md), [open-breaker-forgotten-in-an-upgrade](bugs/open-breaker-forgotten-in-an-upgrade.md), [old-disks-in-an-upgrade](bugs/old-disks-in-an-upgrade.md) |
| 4*, 6* | A spool dropped a waiting frame; fast devices' and far-off frames weren't archived | [spool-drops-a-waiting-frame](bugs/spool-drops-a-waiting-frame.md), [over-240-frames-a-second](bugs/over-240-frames-a-second.md), [far-off-stamps-not-archived](bugs/far-off-stamps-not-archived.md) |
| 7, 8, 9 | Damage after a restore; damage on three stores; copies that would fit | [copied-folder-not-synced](bugs/copied-folder-not-synced.md), [damage-on-three-stores](bugs/damage-on-three-stores.md), [copies-that-fit-left-out](bugs/copies-that-fit-left-out.md) |
| 10 | Retention deleted young frames | [slow-station-expires-early](bugs/slow-station-expires-early.md) |
| 11* | `replay` couldn't confirm estimates | [replay-after-model-error](bugs/replay-after-model-error.md) |
| 12 | Incidents were lost with a gateway's disk | [gateway-lacked-ended-incidents](bugs/gateway-lacked-ended-incidents.md) |
| 13 | Rival changes; a saved change lost its key | [two-changes-both-saved](bugs/two-changes-both-saved.md), [secret-apart-from-its-change](bugs/secret-apart-from-its-change.md) |
| 14, 16* | A dead spur was outside its loose bound; trips of small spurs | [dead-spur-outside-its-loose-bound](bugs/dead-spur-outside-its-loose-bound.md), [small-spurs-trip-missed](bugs/small-spurs-trip-missed.md) |
| 24, 26 | A switching in a last frame; a closed branch named open | [last-frame-among-many](bugs/last-frame-among-many.md), [closed-branch-named-open](bugs/closed-branch-named-open.md) |
| 28*, 29* | Late clocks and unannounced changes had no mark | [clock-a-little-behind](bugs/clock-a-little-behind.md), [unconfirmed-for-too-long](bugs/unconfirmed-for-too-long.md), [dialled-device-forgotten](bugs/dialled-device-forgotten.md) |
| 31*, 44* | Wrong clocks took the feed back, or gave a version two contents | [three-clocks-take-the-feed-ahead](bugs/three-clocks-take-the-feed-ahead.md), [clocks-wrong-at-a-start](bugs/clocks-wrong-at-a-start.md) |
| 34 | Exports and trends misled | [c37118-export-had-no-remarks](bugs/c37118-export-had-no-remarks.md), [archive-reads-that-mislead](bugs/archive-reads-that-mislead.md) |
| 35* | Rounding moved flows on bus ties | [derived-values-too-sure](bugs/derived-values-too-sure.md) |
| 42* | Stalled disks stopped estimates | [stalled-disks-stop-estimates](bugs/stalled-disks-stop-estimates.md) |
| 56*, 59 | A revoked user could act; a flood delayed HTTP users | [removed-user-goes-on](bugs/removed-user-goes-on.md), [retired-authoritys-links-stay](bugs/retired-authoritys-links-stay.md), [http-flood-delayed-new-users](bugs/http-flood-delayed-new-users.md) |
| 77*, 80* | Thin estimates were never corrected; stations went missing at changes | [thin-estimates-never-corrected](bugs/thin-estimates-never-corrected.md), [one-path-at-a-new-certificate](bugs/one-path-at-a-new-certificate.md), [restart-forgets-a-pushing-device](bugs/restart-forgets-a-pushing-device.md) |
| 82, 83, 86, 87, 90 | Tests that were flaky, skipped or loosened | [upgrade-test-fails-now-and-then](bugs/upgrade-test-fails-now-and-then.md), [bend-just-begun](bugs/bend-just-begun.md), [learner-passes-a-decision-on-twice](bugs/learner-passes-a-decision-on-twice.md); `TheThirdInLineIsInTime...` is strict again |
| 88* | `status` called running nodes down | [status-on-a-crowded-machine](bugs/status-on-a-crowded-machine.md) |

## Tried, and still open

| K | Bug | How far it got | Account |
|---|---|---|---|
| | An `unchecked` bus is wrong in a short circuit | From about one fault in seven to one in two hundred | [unchecked-in-a-short-circuit](bugs/unchecked-in-a-short-circuit.md), [quarrel-beside-a-lone-view](bugs/quarrel-beside-a-lone-view.md) |
| | A bound fails in a frame that straddles an event | Left for a lone frame, and a replica's first two | [straddling-frame-with-no-history](bugs/straddling-frame-with-no-history.md) |
| | A split along lines with no meter | Named once the ends are 60° apart | [angle-spins-across-unmetered-lines](bugs/angle-spins-across-unmetered-lines.md) |
| | A loss can go untold | Left where segments vanish under a backup, during an upgrade, and in two narrow races | [slow-backup-hid-a-loss](bugs/slow-backup-hid-a-loss.md), [disks-lost-around-an-upgrade](bugs/disks-lost-around-an-upgrade.md), [third-fault-written-off](bugs/third-fault-written-off.md), [backup-outlived-two-losses](bugs/backup-outlived-two-losses.md) |
| | Misread frames can go unmarked | Left for some pairs of changes, and a frame or two at a window's edge | [two-changes-between-configurations](bugs/two-changes-between-configurations.md), [hold-hid-an-earlier-change](bugs/hold-hid-an-earlier-change.md), [slow-clock-at-a-windows-edge](bugs/slow-clock-at-a-windows-edge.md) |
| | Good frames are marked around a device's restart, a change of size, or a window's edge | Fixes for misread frames caused these. One cure let a wrong value through, and was undone. | [two-changes-between-configurations](bugs/two-changes-between-configurations.md) |
| | A small load's trip is forgotten | Left beside another trip, and for an unmetered line when all estimators restart | [small-loads-trip-forgotten](bugs/small-loads-trip-forgotten.md) |
| | A device is left with one path, or with a reader that can't deliver | Left for five hang-ups a second, a cut, and a ban that doesn't reach the node | [quick-hang-ups-lost-a-path](bugs/quick-hang-ups-lost-a-path.md), [banned-reader-kept-its-device](bugs/banned-reader-kept-its-device.md) |
| | A shared bundle lacks a station whose removal is rolled back | The fix gave a new station's key to the old machine, and was undone | [a-bundle-of-agents-forgot-a-station](bugs/a-bundle-of-agents-forgot-a-station.md) |
| | A gateway that is cut off refuses a new bus | Left while no better one answers in time | [stale-gateway-refuses-a-new-bus](bugs/stale-gateway-refuses-a-new-bus.md) |
| | A subscriber's own clock is wrong | Left while it reaches only one gateway | [a-subscriber-began-on-its-own-wrong-clock](bugs/a-subscriber-began-on-its-own-wrong-clock.md) |
| | Reads doubt more than is lost | A few cases are left, which err on the safe side | [outage-spoilt-backups](bugs/outage-spoilt-backups.md), [unsaved-frame-made-a-loss](bugs/unsaved-frame-made-a-loss.md), [two-machines-counted-as-three-disks](bugs/two-machines-counted-as-three-disks.md), [restart-before-the-estimators-tell](bugs/restart-before-the-estimators-tell.md) |
| 19 to 21, 70, 71, 73 | Storms and slow bends leave buses wrong, or estimates unusable | A bend's fringe is better. The one rule that was tried on the storm didn't cure it. | [bend-just-begun](bugs/bend-just-begun.md), [quarrel-beside-a-lone-view](bugs/quarrel-beside-a-lone-view.md) |
| 23, 25, 72 | Moved taps and islandings go unnamed, or get honest data excluded | After tap moves, 4 unusable of 360 where it was 28 | [moved-tap-blames-others](bugs/moved-tap-blames-others.md) |
| 27 | Errors within the standard get channels named | One draw in 300 on one grid | [shared-errors-exclude-honest-stations](bugs/shared-errors-exclude-honest-stations.md) |
| 30 | A cell's sigmas differ from the global ones | No halo cures it | [cells-sigmas-differ](bugs/cells-sigmas-differ.md) |
| 33 | `commission` misses faults | Ratios are found; turns aren't | [commission-passes-wrong-ratios](bugs/commission-passes-wrong-ratios.md) |
| 39 | Starved stores don't catch up | One cause is gone | [slow-stores-never-caught-up](bugs/slow-stores-never-caught-up.md) |
| 41 | An upgrade skips timestamps on a crowded machine | The test expects it | [upgrade-test-fails-now-and-then](bugs/upgrade-test-fails-now-and-then.md) |
| 62, 63, 76, 84, 85 | Late records and second versions; skips at cuts and under overload | Fewer in simulation; not run at full size | [late-records-and-second-versions](bugs/late-records-and-second-versions.md) |

## Past any fix

Each account shows two cases that the system can't tell apart, or data that reaches nobody.

| K | Bug | Account |
|---|---|---|
| 3, 4, 5, 28, 29 | Frames that nobody reads; a clock that is slightly behind; an unannounced change, live; clocks that were never heard right | [what-c37118-cannot-tell](bugs/what-c37118-cannot-tell.md) |
| 15, 17 | An idle spur's trip | [small-spurs-trip-missed](bugs/small-spurs-trip-missed.md) |
| 31, 44 | A time error that most machines share | [other-machines-clocks-unasked](bugs/other-machines-clocks-unasked.md), [slewed-clocks-followed](bugs/slewed-clocks-followed.md) |
| 32 | A change that a cut delays | [late-changeover-unseen](bugs/late-changeover-unseen.md) |
| 38 | A device that sends one phase. K36's files were no solutions, so that was no bug. | [one-phase-and-unsolved-files](bugs/one-phase-and-unsolved-files.md) |
| 42 | A stall of every disk | [stalled-disks-stop-estimates](bugs/stalled-disks-stop-estimates.md) |
| 45 | A third store restarts while two are gone | [third-store-cannot-catch-up](bugs/third-store-cannot-catch-up.md) |
| 77 | A cut-off majority's thin estimates | [thin-estimates-never-corrected](bugs/thin-estimates-never-corrected.md) |
| | Every disk goes back at once; a count of missed corrections that later shrinks; a PDC's last PMU at a fresh reader | [old-disks-read-as-whole](bugs/old-disks-read-as-whole.md), [missed-count-above-the-final-lack](bugs/missed-count-above-the-final-lack.md), [last-pmu-taken-for-another](bugs/last-pmu-taken-for-another.md) |

K18 and K50 to K52, on what colluding stations can do, are in [security](../docs/reference/bounds.md#what-cant-be-prevented). K49, K55, K57, K58 and K60, and the rest of K1, K11 and K35, are among the README's [limits that stay](../docs/known-issues.md).

## Not attempted

| K | Bug | Why |
|---|---|---|
| 46, 53, 54 | Stand-ins' parts are compared again; forgeries fill the stores, or keep a MAC frame out | Fixes were weighed and not built: [restart-of-all-compares-again](bugs/restart-of-all-compares-again.md), [forgeries-fill-the-stores](bugs/forgeries-fill-the-stores.md), [what-c37118-cannot-tell](bugs/what-c37118-cannot-tell.md) |
| 22, 37, 48, 79 | A reversed current that nothing checks is believed; scattered forgers are called sensors; changes stay in memory; HTTP can't resume, and protocol 1 has no corrections over cells | No time |
| | Two lost machines beside a store that hasn't started | A tie-break was weighed and not built: [quorums-counted-stores-not-machines](bugs/quorums-counted-stores-not-machines.md) |
| | The README's other rows, which earlier fixes left | No time |
| 40, 43, 47, 64 to 69, 74, 75, 78 | Skips and unusable estimates at full size, or short of cores | They take separate machines or speed work, and the round had neither |
| 61, 81 | What has never been tried | The README lists it |
| 88, 89, 91 to 94 | Tests that ask again, have cushions, skip without outside data, or excuse too much | No time, but for [checker-excused-marks](bugs/checker-excused-marks.md). Skips are now listed at the end of a run. |
| 95 to 111 | Targets of speed and scale | The round did no speed work |

## What the fixes cost

The [changelog](cost-of-the-fixes.md#what-release-03s-fixes-cost) has every cost, with its figure. These weigh most:

| Cost | For |
|---|---|
| About half of the `anchored` buses lose their anchor, and bounds are wider | Bounds that hold through trips and short circuits |
| A timestamp takes longer to solve and check | The same |
| One 32-core machine no longer keeps up with the storm at full size | Not traced to a fix. We first ran `make bench` after the last one, which was too late. Alternating runs at `ffa99508` skipped 184 and 219 of 1,200, much as the final code does. |
| A start waits for the time to be borne out, and a new site for its first horizon | One content for each version |
| Holds and changes take longer, and a store that is out of touch deletes nothing | Saved means saved |
| After a loss or a power cut, reads of that span stay incomplete | No read looks whole when it isn't |
| New files and messages, which begin with `meridian upgrade` | Most fixes of stores and feeds |
