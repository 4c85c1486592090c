# A deleted host name was still dialled

**Who found it.** It was the admitted cost of [an earlier fix](name-forgotten-in-an-outage.md).

**Cause.** `getaddrinfo` doesn't tell a denial from an outage, so the last address was kept for both.

**Fix.** When a known name fails, the name server is asked directly with `res_search`. Only its own denial makes the address forgotten. The Python client does the same where the C library has that call, as glibc has from 2.34. Elsewhere it keeps the address, and only a gateway's certificate guards it.

**Test.** `test_inside_deleted` in tests/cluster/test_names.py.
