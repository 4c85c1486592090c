# A gateway that hadn't read the stores called a restored feed fresh

Found by CI, where `test_a_restored_sites_feed_is_stale_until_a_scan_even_with_the_old_times` failed once.

A gateway dials the stores at its first report, and waited only 0.1 s to read them. It took an empty view for a backup with no positions, asked for no scan, and saved a good heartbeat.

On a restored site, or one that has changed its model, a gateway now takes no report until it has once read three stores. It waits up to 2 s for that, and then answers 503.

`test_a_heartbeat_that_comes_before_the_stores_answer_leaves_a_restored_feed_stale` pauses the stores, and fails without the fix.
