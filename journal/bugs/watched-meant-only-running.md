# "Watched" meant only that a gateway was running

**Found by** a model testing the events of release 0.4.

**How it showed.** A pause of 0.7 s at the first gateway lost a short circuit. A takeover began a limit's delay afresh. Any span of the last 10 s was called watched throughout an outage. A site of 5 frames a second had no frequencies.

**Cause.** Notes bridged holes of up to a second. Running delays lived only in memory. The grace for a note that was still to come counted from the span's start. Angles were followed only across 150 ms.

**Fix.** A note breaks at a hole of over 70 ms, and one estimate that no note covers wakes a standby. A standby also keeps estimates while it stands in. The last 1.1 s of a run don't count, nor do estimates that are all dark. Notes of duty carry the running delays. A search has no grace, but waits for the note that covers its end. The history learns the site's interval from its ticks.

**Options left aside.** A break at every single skip would write a note for each in an overload, so holes of one tick are still bridged, and so in notes of duty are the skips that every gateway gets. A replay from the archive would have to read as many whole estimates as the longest delay has.

**Cost.** A search that reaches the present takes 1 to 3 s, and up to 10 s as an outage begins. More spans are called unwatched: at 10 frames a second, 2 s around each skip. A full logbook drops notes of duty first.

**What failed.** On a crowded machine that skipped 12% of its timestamps, the test of a takeover found unwatched spans, as it now should. It now excuses only those that begin and end at a skip.

**Still open.** A standby keeps 15 estimates a second, so it can miss a fault of under four cycles. Under three frames a second there are still no frequencies.

**Tests.** `test_a_short_circuit_is_told_though_the_first_gateway_stands_still_for_a_moment`, `test_a_limits_delay_runs_on_through_a_takeover`, `test_the_last_seconds_of_an_outage_are_not_called_watched`, `test_a_site_of_five_frames_a_second_has_frequency_alarms` and `Book.NotesOfDutyPushOutNoEvent`.
