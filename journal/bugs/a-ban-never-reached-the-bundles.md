# A ban and its end never reached the bundles

**Found by** a model testing the operator's tools.

**How it showed.** After `ban`, `key rotate` and `ban --undo`, with the bundles copied each time, an agent still shunned that concentrator. When its other one died, 0 of 50 frames arrived.

**Cause.** `ban` and `drain` refreshed no bundle, though the manual says that they do. An agent's bundle holds both flags, so it kept whatever the last other command had seen.

**Fix.** Both refresh the bundles.

**Test.** `test_a_ban_and_its_end_reach_an_agents_bundle`, which fails without the fix.

**What is left.** A model testing the fix made a ban in the site's folder and lifted it from a user's bundle, which can't refresh the agents' bundles. They kept the ban. The command and the manual now say to run `meridian bundle`.
An agent can't just try a banned concentrator last: one that an attacker owns would acknowledge its frames.
