# Rotating the keys skipped the stations of staged and former models

**Found by** a model testing the operator's tools.

**How it showed.** After `key renew-secret`, `key rotate` and `key retire`, an activation or a rollback brought in a station whose key still came from the stolen secret, and its frames were `verified`.

**Cause.** Both commands went by the stations of today's and waiting models, though any key that isn't ended can be put to work.

**Fix.** They go by every key that isn't ended. `retire` doesn't wait for a station that is in no such model, since it signs nothing.

**What was dropped.** Making a new key at the activation. The old one would have stayed valid until the next `retire`, and an operator's rollback would have needed the site's own folder.

**Test.** `test_keys_are_rotated_for_a_station_that_only_a_staged_model_has`, which failed without the fix.

**Cost.** A station that a rollback brings back after a rotation needs its new bundle.
