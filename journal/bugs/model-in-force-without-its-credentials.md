# A model came into force without its stations' credentials

**Found by** a model trying to break a fix, and one writing tests of known issues.

**How it showed.** A staged model said Ed25519, but another staging or a `key rotate` had made MAC keys again, and its stations used those. A rollback after `station remove` said Saved, and the station stayed revoked.

**Cause.** Credentials were made only at staging, and staging replaced an Ed25519 key that no activated model asked for.

**Fix.** An Ed25519 key fits every model. Activation makes what the model's stations lack, in the same change, or refuses if its user can't. Stations that the active model has in the same way are left alone.

**What failed.** A check at admission was dropped: on a site that is already in that state, it would keep out `station remove`.

**Tests.** `test_a_model_with_ed25519_comes_into_force_with_such_keys`, `test_a_rollback_brings_back_a_removed_station_or_says_why_not`.

**Cost.** Such a rollback takes an administrator. A station signs with its old key until it has its bundle, and that key is valid until `key retire`.
