# `forward` sent filler when its old certificate was retired

**Found by** a model testing the clients and connectors.

**How it showed.** After `credential renew users` and `credential retire`, 1 to 7 timestamps were filler for every station.

**Cause.** Its links stayed on the old certificate, so all concentrators closed them at once.

**Fix.** A new credential outdates its links as a new list of stations does: each goes on until its successor is served.

The first version also dropped a working link when its successor was refused. A model testing it got filler from `credential renew` alone, with over 8 forwarders. Such a link now stays.

**What was left.** With all 16 places of a concentrator taken, [no successor got in](no-place-for-a-renewed-forwarder.md).

**Tests.** `test_forward_sends_no_filler_when_its_old_certificate_is_retired` and `test_forward_keeps_its_links_while_a_new_certificates_are_refused`, each seen to fail without its fix.

**Cost.** Two files' times are read four times a second.
