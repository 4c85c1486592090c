# `forward` sent filler when its old certificate was retired

**Found by** a model testing the clients and connectors.

**How it showed.** After `credential renew users` and `credential retire`, 1 to 7 timestamps were filler for every station.

**Cause.** Its links stayed on the old certificate, so all concentrators closed them at once.

**Fix.** A new credential outdates its links as a new list of stations does: each goes on until its successor is served.

**Test.** `test_forward_sends_no_filler_when_its_old_certificate_is_retired`, seen to fail without the fix.

**Cost.** Two files' times are read four times a second.
