# Trust went on after it was withdrawn or had expired

**Who found it.** A model testing the connectors. A model that read our use of OpenSSL added three leads.

**How it showed.** Concentrators went on reading a partner whose certificate was replaced. `forward` served an expired one, and let one in whose file was deleted.

**Causes.** The reader never looked at its partner again. Nothing looked at expiry after a handshake. A file that couldn't be loaded left the old trust in force, and wasn't tried again until its time changed. A pinned peer was judged by the last certificate of its chain, which may be its issuer.

**Fix.** Both directions of STTP use one `PartnerWatch`. A partner is trusted only for what its file holds now, even if our own credential can't be loaded. An open connection has half a second's grace, as a file that is copied over is empty for a moment. A failed load is tried again, and never asks for a password. Nodes and the HTTP door close a user's connection when its certificate expires.

**Nodes and stations** were first left out, for fear that clocks that jump years ahead would cut the site apart. Their links now end too, once the steady clock agrees, counted from when the link began. An agent does the same with its concentrators. The cost: a site that lets its certificates expire, against `doctor`'s warning, stops then, and not link by link.

**Tests.** tests/lab/devices/test_ending_trust.py, and two of `Streams` in tests/net/stream_test.cpp. The HTTP door's expiry and the password have none.
