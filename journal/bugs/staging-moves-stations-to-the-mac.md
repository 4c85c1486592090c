# Staging a model moved Ed25519 stations to the MAC

**Found by** a model testing the operator's tools.

**How it showed.** A model with `signed = mac` was staged and the bundles copied. The stations used the MAC from then on, while the model in force said Ed25519, and a viewer's
export went from 180 frames `verified` to 180 `unverified`.

**Cause.** Staging made a key of the staged model's kind, and a station has one key file. Frames are checked by their key's kind, under either model.

**Fix.** A station's key is Ed25519 while any model in force or to come asks for that. The other way round nothing has changed: staging makes the Ed25519 key at once, which is
no weaker.

**Test.** `test_staging_a_model_changes_no_stations_way_of_signing`.

**Cost.** Going over to the MAC takes a `key rotate` once the model is in force.
