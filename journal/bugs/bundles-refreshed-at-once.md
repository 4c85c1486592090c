# Commands that refreshed bundles at once failed

**Found by** a model testing the operator's tools, as a lead from the code.

**How it showed.** Of eight `bundle` commands at a time, some exited with 1. By the code, one could also delete files of an agent's bundle.

**Cause.** They shared one draft folder for each agent, and removed from the bundle whatever the draft lacked.

**Fix.** Each bundle is written under a lock on the site's folder.

**Test.** `test_commands_that_refresh_an_agents_bundle_at_once_leave_it_whole`.

**Cost.** None.
