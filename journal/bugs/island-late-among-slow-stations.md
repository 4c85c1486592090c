# Among slow stations an island was told 6 s late, and with that time

**Found by** a model testing the alarms.

**Cause.** After a bus's injection leaps, the estimator doubts its line for 2 s, as a short circuit would look the same. It counted only the timestamps in which the bus had a value, so stations of a third of the site's rate made that 6 s. The detector then looked only 3 s back for the border's opening.

**Fix.** A step that two frames of a slow station both show has lasted from one to the other. A line's dead time still doesn't count. An island whose whole border is seen open is dated by that opening, up to 10 s back.

**Test.** `test_an_island_among_slow_stations_has_its_true_time` fails without the fix. Of 126 drawn islands, 86 were told with their true time, against 72 before.

**Wrong guess.** I first went by the reason `not due`, which a file of readings never gives. The station's rate decides now.

**Cost.** Each solver keeps 16 more bytes for each bus. At 11,000 buses, `checks_bench` gives the same digests in calm and storm. Its medians went from 24.0 to 22.9 ms and from 43.4 to 44.0 ms, in five runs of each in turn on a crowded machine. Such an island is still told 2 s after it, as at the full rate. One whose border is only doubted can still get a late time.
