# A command passed over a change that it couldn't read

**Found by** a developer, as the rest of [an earlier fix](unreadable-files-passed-for-missing.md).

**How it showed.** With the cluster down and one file of `changes` cut short, `model export` gave the model before that change, and exited with 0.

**Cause.** Loading a folder only warns of such a file, since nodes keep their own copies. Commands went on from that even when no node answered.

**Fix.** A command that no node brings up to date, `plan` and `audit --offline` among them, fails and names the file. Failing at every load was rejected: a node mends the file if it is asked, and an agent that won't start loses frames.

**Test.** `test_a_change_that_a_program_cannot_read_is_not_passed_over`.

**Cost.** With such a file, `watch`, `forward`, `output` and `scada` don't start while the cluster is down.

**Left open.** Agents, `status` and programs that call `load_site` themselves still only warn.
