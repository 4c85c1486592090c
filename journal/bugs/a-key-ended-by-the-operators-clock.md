# A key ended by the operator's clock

**Found by** a model testing the operator's tools.

**How it showed.** `key retire --from now` ran on a machine whose clock was 120 s behind, which the manual allows. 30 of 30 frames that had been `verified` became `bad signature`, for good. With the clock ahead, a stolen key lived on for as long.

**Cause.** "Now" was the command's own time, with or without `--from`.

**Fix.** It is the median of what the nodes say of the cluster's time, erring late by an answer's delay.

**Test.** `test_a_key_ends_by_the_clusters_clock_and_not_the_operators`, which fails without the fix.

**Cost.** The command asks every node first, and waits out one that is frozen.
