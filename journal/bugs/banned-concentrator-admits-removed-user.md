# A banned concentrator admitted a removed user

**Found by** the project's own list of known issues.

**How it showed.** After `ban` and `user remove`, that user could still read the concentrator's status, and an administrator could have restarted it.

**Cause.** No node has a link to it, so no change reaches it.

**Fix.** The command sends it the revocation once that is saved. A concentrator takes only revocations that way, only from their signer, and only while it is out of touch.

**What failed.** A link for changes alone was dropped, as it would let an owned concentrator read every model after its ban. Refusing all users while out of touch would blind `status` when it is most needed.

**Tests.** `test_a_banned_concentrator_admits_no_removed_user`.

**Cost.** One connection for each banned concentrator. One that is down then stays unaware until the ban is lifted, and the command says so.
