# After a restore, no bundle could be made if a node or station had been added

**Found by** a model trying to break a fix.

**How it showed.** `credential renew` saved its change, and then failed on a file that the backup never had.

**Cause.** A missing file didn't count as lost.

**Fix.** It does, if it was issued after `init` and a bundle needs it. A tester then found that a newcomer whose certificate had been revoked still stopped every bundle; its file is now left out.

**Tests.** `test_a_backup_from_before_a_node_and_a_station_were_added_can_issue_credentials`.

**Cost.** Those holders get new credentials, and keep their old ones until they are retired.
