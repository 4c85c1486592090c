# A restored site took old switch positions for fresh

**Found by** a model testing the operator's tools.

**How it showed.** A line was closed after the backup. The restored site had it open, as `good`, and the feeder's empty requests kept the feed fresh.

**Cause.** A feeder sends only changes, and the reports that were lost left no mark.

**Fix.** A restore makes every report `doubtful`, and dates it a microsecond earlier, so that a scan with the old source times still wins. Gateways save no heartbeat until most points are renewed, and ask for a scan in each answer. `meridian scada` then repeats all its points. Dropping the reports was rejected, as most still hold.

**Tests.** `test_a_restored_site_does_not_take_old_switch_positions_for_fresh` and `test_a_restored_sites_feed_is_stale_until_a_scan_even_with_the_old_times`. `test_a_restored_site_gets_the_positions_that_its_backup_lacks` runs `meridian scada` across a restore.

**Left open.** The interface doesn't mark a scan, so one of over half the points ends the staleness. The others stay `doubtful`. To wait for every point was weighed and not built: one point that SCADA no longer sends, or sends as doubtful with its old time, would keep the feed stale for ever.
