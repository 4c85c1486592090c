# Limits changed without a trace, and the webhook showed its secret

**Found by** a model testing the guards of release 0.4.

**How it showed.** An operator replaced the limits, and the audit record had nothing of it. A hand-made entry that was marked final made every later `meridian alarms` say "Saved" and change nothing. The webhook logged an authorization that ended in a line break, and a password in its URL. Its service had the URL on its command line.

**Cause.** The limits were an entry of the logbook, whose author and rank the stores took from the sender. The webhook logged exceptions' texts.

**Fix.** The table is a signed change of the site, and after the upgrade no user may write in the events' logbook. Older programs refuse an action that they don't know, so it is stored in parts of 119 bytes, each wrapped as release 0.4's new actions are. The webhook checks its settings at the start, sends a password as basic authorization, and logs only a status or the system's own words. Its service passes the URL in the environment.

**Option left aside.** A change with only the table's digest would have left users the right to write tables in the logbook, where nothing would ever drop them.

**Cost.** A change takes about 2.2 times its table's size, at every node and for good. This release's `meridian alarms FILE` needs the upgrade finished, and release 0.4's is refused after that. The limits that release 0.4 stored stay in force until new ones are set.

**Tests.** `test_a_change_of_the_limits_is_in_the_audit_record`, `test_nobody_can_fix_the_limits_for_good`, `test_a_long_table_of_limits_is_kept_as_it_was_given`, `test_the_webhook_logs_no_secret` and `tests/cluster/test_webhook.py`.
