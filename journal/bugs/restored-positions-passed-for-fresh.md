# A restored site took old switch positions for fresh

**Found by** a model testing the operator's tools.

**How it showed.** A line was closed after the backup. The restored site had it open, as `good`, and the feeder's empty requests kept the feed fresh.

**Cause.** A feeder sends only changes, and the reports that were lost left no mark.

**Fix.** A restore makes every report `doubtful`, and dates it a microsecond earlier, so that a scan with the old source times still wins. Gateways save no heartbeat until most points are renewed, and ask for a scan in each answer. `meridian scada` then repeats all its points. Dropping the reports was rejected, as most still hold.

**Tests.** `test_a_restored_site_does_not_take_old_switch_positions_for_fresh` and `test_a_restored_sites_feed_is_stale_until_a_scan_even_with_the_old_times`. `test_a_restored_site_gets_the_positions_that_its_backup_lacks` runs `meridian scada` across a restore.

**Left open.** The feed has one heartbeat and knows no feeders apart. So once one says `ends_scan`, a second with other points is no longer asked, and those stay `doubtful` until its next scan. `test_a_second_feeder_is_asked_for_a_scan_after_a_restore` is expected to fail. No fix was tried.

**Half a scan.** The interface didn't mark a scan, so over half the points were taken for one. That was the admitted rest of this fix. Now the feed is stale while any point is known only from the backup. Alone, that would let a point that SCADA no longer sends keep it stale for ever. So a feeder may say `ends_scan`, which `meridian scada` does once every station has been scanned since it was asked. Another feeder with such a point must say so too, or report that point once. The tests are `test_a_restored_feed_is_stale_until_all_its_points_are_reported_again` and, with a point that SCADA lacks, `test_a_restored_site_gets_the_positions_that_its_backup_lacks`.
