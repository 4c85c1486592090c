# Five estimators on empty disks leave a hole that `history` calls complete

**Found by** a model testing the core.

**How it showed.** The stores were stopped for 5 s, and all five estimators then restarted on empty disks. Once the stores were back, `history` lacked all 76 published estimates and exited with 0, in two runs of two. It lacked none if the fifth kept its disk.

**Cause, by reading.** Five empty ledgers look like a new site, so no disk counts as lost. The stores' `accounted_until` shows that the site has a past, but they move it over the span.

**Still open.** No fix was tried, and [the one for three disks](three-disks-at-once-hid-a-loss.md) doesn't reach this. The tester suggests that an estimator with no past say so, and that a store with an earlier account take that for a lost disk.

**Test.** `test_five_estimators_empty_disks_hide_no_loss` is expected to fail.
