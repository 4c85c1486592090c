# A trip that only a meter saw was forgotten until the stores answered

**Found by** a model fixing the memory of open breakers.

**How it showed.** With old disks at all five estimators and three stores down, the bus behind the open line was `unchecked` and 0.12 pu off, at a sigma of 0.047. By the code, a cell that gains the line at a recut had the same gap for up to a second.

**Cause.** While the stores had yet to answer, a replica doubted branches with a silent breaker bit, but not those with only a silent meter.

**Fix.** Until then every silent station is unread, as it already was for a replica with no file: what rests on an unchecked zero injection beside it is `contested`.

**What failed.** Putting those branches in doubt was dropped, since the estimate's own finding would make that a lasting memory. The first test passed without the fix, as it allowed six sigmas; it now goes by the status.

**Tests.** `test_a_trip_that_only_a_meter_saw_is_doubted_until_the_stores_have_told_of_it`; for a recut, `Recollection.AStationIsUnreadUntilTheEstimatesOfItsLastFramesAreKnown`.

**Cost.** More `contested` buses beside silent stations, for a second after a recut, and from a restarted replica while three stores are down.
