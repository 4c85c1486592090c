# A gateway went on signing with its old certificate

**Found by** a model that tried to break the fix for removed users, which had caused it.

**How it showed.** During a renewal of the nodes' certificates, an operator's change was refused for a mistyped bus, and the gateway's new files were copied over. From then on
it answered every change with "only its signer may submit a change".

**Cause.** The fix had a query's thread keep its `Desk` until the site changed. A desk's links take up a new certificate from its file, but it had read the one to sign with
when it was made. The first command after an interrupted `credential renew admin` failed in the same way.

**Fix.** A desk reads the file each time that it signs.

**Test.** `test_a_gateway_signs_with_its_new_certificate_as_soon_as_it_shows_it`.
