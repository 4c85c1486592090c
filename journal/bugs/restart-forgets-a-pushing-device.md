# A restarted concentrator forgot its pushing devices

**Found by** the project's own list of known issues.

**How it showed.** `restart` took them out of the estimates until their next configuration. If that showed an unannounced change, the frames from before the restart had no mark.

**Cause.** The configuration, and the frames since it, were only in memory.

**Fix.** A concentrator keeps the agent's session files for each pushing stream. After an orderly stop of under 10 s it goes on by the old configuration. That is no more than a running reader does after as long a loss of datagrams.

**What didn't do.** Making `restart` wait for each concentrator's configurations would take a minute a node, and mark nothing.

**What is left.** Dialled devices aren't kept: they are asked every 5 s. A concentrator that was down across a change marks up to a minute on each side of its absence as conflicts, though another path saw the change.

**Tests.** `test_restarted_concentrators_go_on_with_a_pushing_device_and_mark_what_they_misread`.

**Cost.** A write for each pushed frame, on another thread, and a sync for each stream every 10 s.
