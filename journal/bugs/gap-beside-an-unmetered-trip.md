# A gap in a current beside an unmetered line ends the memory of its trip

**Found by** a model testing the fix for [the trip of a small load](small-loads-trip-forgotten.md).

**How it showed.** An unmetered line tripped, and a `tap` followed. 13 s later a current at the same zero injection had no value for 1 s. From then on the dead bus was `unchecked` at 1.008 pu, with nothing named, in 300 of 300 estimates.

**Cause.** `InferredFlows::has_fallen` takes the other solvers' word only while the meters give a sum. Without one, the inferred flow's fixed error clears `lost`. When the sum is back, the solver counts as having watched all along, and never saw the flow fall.

**Fix.** None. It was found too late for an attempt, and is a known issue.

**Test.** `test_the_trip_of_an_unmetered_load_outlasts_a_gap_in_a_current_beside_it`, which is expected to fail, and passes without the gap. With exact readings it passes too, so it gives one voltage an error of 0.1%.
