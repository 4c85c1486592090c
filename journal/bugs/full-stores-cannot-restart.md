# Full stores could neither be restarted with a higher cap nor catch up

**Found by** a model testing the stores. `restart` wanted every other store ready, so two full ones blocked it. And a store that restarted at its cap never caught up.

**Cause.** Stores fill up one after another, so each holds its own parts of a window or two, and a catch-up has to merge those.

**Fix.** `restart` takes full stores first, and spares one whatever other full ones say. A catch-up may pass the limits on room in eight windows, and the cap by four windows' size.

**Considered.** Proving item by item that nothing need be copied. The frames that were on their way when the third store filled are on two stores only, and a store can't know that it wasn't their third.

**Tests.** `SickStore.ThatHasReachedItsCapCatchesUpAfterARestart`, and tests/cluster/test_store_settings.py.

**Cost.** The cap can be passed by that much. A disk that is really full still can't catch up.
