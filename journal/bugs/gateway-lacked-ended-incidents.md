# A gateway didn't list the incidents that it had missed

**Found by** the project's own list of known issues.

**How it showed.** With a new disk a gateway listed no ended incidents, and could overlook a recovery and so revive an old acknowledgement. With its disk, it lacked those that came and went while it was down.

**Cause.** It had only its own file, and a search of the archive for when the present troubles began.

**Fix.** Whenever it begins to watch, it asks every other gateway for its file, and takes the incidents from before that moment which it doesn't have. One that is still going on is opened again in the same way as one from its own disk.

**What was dropped.** Rebuilding them from the archive needs no other gateway. But an incident can last 250 ms, so it takes several reads for each second of the archive, which is days for a month at full size.

**Tests.** `test_a_gateway_with_a_new_disk_lists_ended_incidents`, which failed without the fix; `IncidentsTest.WithANewDiskAGatewayListsWhatAnotherHas` and `AGatewayTakesFromAnotherOnlyWhatItWasNotWatching`.

**Cost.** Two messages, and one connection to each other gateway after every gap in the estimates. If no gateway was watching, ended incidents are still only in the archive's estimates.

**What a tester then found.** It asked only after 5 s with no estimate, so a shorter cut or a lost cell hid incidents. And it dropped the other's incident whole if it knew any part, so it missed how one had spread.
It now asks for 11 s after any skip, and merges by trouble. Tests: `AGatewayLearnsHowAnIncidentSpreadWhileItWasDown` and `AGatewayTakesWhatALostCellHidOnceThatHasEnded`. While estimates are being skipped it so
dials each other gateway every 3 s, and the file is saved every 5 s while an incident goes on.

The test on real programs then failed one run in ten, and a model checking the tests traced it: a trouble that ends in the first seconds of a watch is never dated, and such ones weren't taken
(`AnIncidentThatEndedUndatedIsTakenOnce`).
