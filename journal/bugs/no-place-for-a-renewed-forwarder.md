# With all 16 places taken, `forward` sent filler at `credential retire`

**Found by** a model testing [the fix for fewer forwarders](forward-kept-its-old-certificate.md).

**How it showed.** Filler for every station, for as long as a new link took.

**Cause.** A link with the new certificate needs a place while the old one still has its own.

**Fix.** A concentrator has 16 spare places, for users who hold one under another certificate.

**What is left.** A link for a new list of stations has the same certificate, and can't be told from a 17th forwarder. With all places taken, the old link goes first.

**Tests.** `TapsTest.OnlyARenewedCertificateGetsASparePlace`, and `test_sixteen_forwarders_send_no_filler_at_a_new_certificate`, which was seen to fail without the fix.

**Cost.** A concentrator can serve up to 32 links while a user has two certificates in use.
