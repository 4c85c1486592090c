# Running subscribers stayed dark after a restore

**Found by** a model testing the operator's tools.

**How it showed.** After a restore at new addresses, or from before a renewal of the nodes' certificates, `watch` and Python's subscriber got no estimate until they were restarted, although they had their new bundles.

**Cause.** They learnt of gateways only from gateways, and kept the lost site's revocations for ever.

**Fix.** While no estimates come, both libraries read the bundle's `gateways.json` once a second. A list from a later restore replaces the revocations, as a restart would.

**Test.** `test_running_subscribers_come_back_to_a_site_that_was_restored_from_before_a_renewal`.
