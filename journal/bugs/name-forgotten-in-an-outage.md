# A name's address was forgotten in an outage of the name server

**How it showed.** With any source after `dns` in nsswitch.conf, a device that hung up during the outage wasn't dialled again.

**Cause.** The last address was kept only if the resolver said "try again". glibc reports the last source that it asked, so the outage read as "no such name".

**Fix.** Only a new address replaces the known one, in the nodes and in the Python client. The kinds of failure are no longer told apart.
A name that was really deleted is still dialled at its old address, where a certificate or a PMU id must match anyway.

**Test.** `test_inside_outage` in tests/cluster/test_names.py.
