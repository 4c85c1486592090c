# `bundle` never mended a change that a full disk had cut short

**Found by** a model testing the operator's tools, at 10f388f.

**How it showed.** The operator's disk filled during `roster replace`, and left an empty change file in a bundle. `meridian bundle` then exited with 0, and the new machine's nodes started at the old address.

**Cause.** Changes were copied in place, skipping any that existed.

**Fix.** A copy whose size differs is made again. Changes never change, so nothing need be read. A copy of the right size with wrong bytes isn't noticed here; the node passes it over and fetches it.

**Test.** `test_bundle_mends_a_change_that_was_cut_short` in `tests/cluster/test_kept_secrets.py`, which fails without the fix. It costs nothing.
