# A refused command replaced a key, and a saved one threw its key away

**Found by** models testing the operator's tools, at 10f388f.

**How it showed.** `authority renew`, run as an operator, overwrote `authority.key` and then said "nothing was changed"; the next replacement machine couldn't join. With one node cut off,
`key rotate` saved its change, failed while waiting for that node, and dropped the secret. `key retire --from now` then ended the only key that the station had.

**Cause.** Each command chose for itself whether to write its files before or after its change. `authority`, `roster add` and `roster add-cell` wrote before, so a refusal left them. `user add`,
`credential renew`, `key rotate`, `key renew-secret`, `roster replace` and the model commands wrote after, so Ctrl-C, a timeout or a failed wait lost them.

**Fix.** No command writes a secret any more. It puts the files into its draft, and `Desk::commit` first writes them to `credentials/pending-CHANGE`, then sends the change, and then puts them in place or
discards them. The next command finishes a pending file whose change is in the site's history, unless its owner still has it locked. A file that another command has replaced since is left alone.
Besides that:

- A node that lags is a warning after a saved key or token, and a token is printed before the wait.
- `user add` can be run again for the bundle, and both `retire` commands refresh the bundles.
- `key retire` refuses if the folder lacks the newest key, which sites that met the old bug need.
- A command that is refused at a later step no longer says "nothing was changed".

**Considered and dropped.** Sending a pending change again would make a command take effect long after Ctrl-C. Only a change that some node has is finished.

**Tests.** `tests/cluster/test_kept_secrets.py`. Each of its tests fails without the fix.

**Cost.** One more synced file for each such command. A command that is killed before it sends anything leaves its pending file for good.
