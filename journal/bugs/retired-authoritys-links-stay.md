# A retired authority's links stayed open, and a new credential was missed

**Found by** the project's own list of known issues, and a model testing what the code assumes of libraries.

**How it showed.** A forged administrator was still heard after `authority retire`. After `rsync`, a node went on with its old certificate.

**Cause.** A certificate was checked only at the handshake. The two files' times were folded into their maximum, so the older file's could change unseen.

**Fix.** A node looks at both times four times a second, on its helper thread. When they change it closes each link, and each HTTP connection, whose chain ends in an authority that it no longer has.

**What failed.** Going by the serial numbers that the site has on record won't do, as the key's thief can copy one.

**Tests.** `test_a_retired_authoritys_links_are_closed`, which now covers an HTTP stream and replaces the file itself, as the commands took 25 s; `Streams.ANewCredentialIsLoadedThoughItsFileIsOlderThanTheAuthoritys`.

**Cost.** Eight `stat` calls a second for each node.
