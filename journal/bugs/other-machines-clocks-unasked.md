# A start believed clocks that every other machine contradicted

**Found by** models testing the core, and left open by [the first fix](clocks-wrong-at-a-start.md).

**How it showed.** Every node started anew, with the estimators' clocks ahead. At 60 s and with no stations, the feed followed them and later went back in time. At 8 s, first versions were dark, and 8 s had no estimates once the clocks were right.

**Cause.** Only the stations could speak against a start's time. Silent ones say nothing, and frames that seem 8 s late may be so. The other ten nodes had the right time, and nobody asked them: concentrators and stores take over a tentative time, and then tell that.

**Fix.** An answer to a ping also carries the machine's own clock. Unless prompt stations bear it out, a start's time stays tentative while most nodes' machines are over half a second behind it. It then says that it is opposed, so a gateway that shares the error stays shut.

**Tests.** In `FalseClocks`: `ThatAreAFewSecondsAheadAfterAPowerCutSpoilNoLaterTimestamp`, which was expected to fail, and `ThatMostMachinesContradictDecideNothingWhileTheStationsAreSilent`. On real programs, `test_estimators_whose_clocks_most_machines_contradict_wait_though_no_station_sends`.
Each fails without the fix. `OfMostMachinesHoldUpNoStartThatTheStationsBearOut` guards the cost. The earlier test on real programs waited for the false estimates, which no longer come, so it now gives every node the error.

**Cost.** Eight bytes in each answer. A site with silent or slow stations doesn't start while most of its machines are half a second behind, even if its estimators are right.
At first machines that were ahead held it up too, which a model that tested the fix showed. That guarded no feed, and is gone (`FalseClocks.OfMostMachinesThatAreAheadHoldUpNoStart`).

**Past any fix** is an error that most machines share. Take a site whose machines all read T, and whose stations are silent, or all 8 s late. Either T is the time, or the clocks are 8 s ahead; every node sees the same bytes.
In the first history P5 demands a record for T, so the second has one too. When its clocks are put right, a record for the present goes back in time, and none breaks P5. The clients wait out up to 12 s and go back otherwise, and the gateway logs the step.
Two tests stay as expected failures: `test_a_site_that_starts_with_its_clocks_ahead_and_no_stations_never_goes_back_in_time` and `test_clocks_a_few_seconds_ahead_after_a_power_cut_spoil_no_later_timestamp`.

**Considered and dropped.** Waiting whenever nearly all stations are over a second late. A site behind a slow PDC, which lives on corrections, would then never start again.
