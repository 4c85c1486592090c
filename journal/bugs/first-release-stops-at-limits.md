# Release 0.1's `watch` stopped at a model with limits

**Found by** a model testing upgrades.

**How it showed.** From a refreshed bundle, `watch` and `simulate` of 0.1 didn't start.

**Cause.** They build the site's models as they load it, and can't read format 2.

**Fix.** Such a change also carries a `FinishUpgrade` that raises nothing. Release 0.1 passes over a change with an action that it doesn't know, and its subscribers get the model from their gateway.

**What failed.** Moving the limits out of the packed model would give release 0.2 another hash.

**Tests.** `test_the_first_releases_watch_starts_once_a_model_has_limits`.

**Cost.** 0.1's simulator goes on with the last model that it can read. A model that 0.2 staged still stops it.
