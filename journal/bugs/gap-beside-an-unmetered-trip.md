# A gap in a current beside an unmetered line ended the memory of its trip

**Found by** a model testing the fix for [the trip of a small load](small-loads-trip-forgotten.md).

**How it showed.** An unmetered line tripped, and a `tap` followed. 13 s later a current at the same zero injection had no value for 1 s. From then on the dead bus was `unchecked` at 1.008 pu, with nothing named, in 300 of 300 estimates.

**Cause.** `InferredFlows::has_fallen` took the other solvers' word only while the meters gave a sum. Without one, the inferred flow's fixed error cleared `lost`. When the sum was back, the solver counted as having watched all along, and had never seen the flow fall.

**Fix.** What the meters' sum showed now stands while there is none, unless the solve shows a flow.

**Test.** `test_the_trip_of_an_unmetered_load_outlasts_a_gap_in_a_current_beside_it`, which fails without the fix. With exact readings the bug doesn't show, so it gives one voltage an error of 0.1%.
