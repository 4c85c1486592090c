# A wrong model hash was searched for at length

**Found by** a model testing the guards. The first fix only moved the search out of other users' way, and the case, rerun later, still showed a 404 after 36 s.

**How it showed.** On a site that had had 20 switchings, `/model?hash=` with a hash of no model took 37 s of the gateway's processor time.

**Cause.** The route built up to 5,000 likely sets of changes to find the hash, whoever had named it.

**Fix.** It tries the 24 likeliest, as the live feed does. Then it reads the archive's estimates of that timestamp, and searches on only if one names the hash. That estimate also gives
the model's lineage, so the search is rarely needed.

**Tests.** `test_a_wrong_model_hash_does_not_hold_up_others` now bounds the processor time too, and failed without the fix. Its first check needed a search that lasts, so it now freezes the stores.
`test_http_gives_the_model_of_an_estimate_that_lacked_many_changes` guards the way through the archive.

**Cost.** An unlikely model needs the exact time of an estimate that names it, and gets 503 while the archive can't be read.
