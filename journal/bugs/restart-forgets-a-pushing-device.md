# A restarted concentrator forgot its pushing devices

**Found by** the project's own list of known issues.

**How it showed.** `restart` took them out of the estimates until their next configuration. If that showed an unannounced change, the frames from before the restart had no mark.

**Cause.** The configuration, and the frames since it, were only in memory.

**Fix.** A concentrator keeps the agent's session files for each pushing stream. After an orderly stop of under 10 s it goes on by the old configuration. That is no more than a running reader does after as long a loss of datagrams.

**What didn't do.** Making `restart` wait for each concentrator's configurations would take a minute a node, and mark nothing.

**It didn't cover `restart`**, which still left the device out of 41 estimates. That command replaces the program in place, with no orderly end, and the first test used SIGTERM. A concentrator now ends in good order first. Other roles restart as before.

**What is left.** A concentrator that was down across a change marks up to a minute on each side of its absence as conflicts, though another path saw the change, unless [the data place it](return-spoils-good-frames.md).

**Tests.** `test_restarted_concentrators_go_on_with_a_pushing_device_and_mark_what_they_misread`, and `test_a_rolling_restart_keeps_a_pushing_device_in_the_estimates`, which was seen to fail before the second fix.

**Cost.** A write for each pushed frame, on another thread, and a sync for each stream every 10 s.
