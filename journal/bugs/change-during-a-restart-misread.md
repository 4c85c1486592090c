# A pushing device's change during an orderly restart was misread, with no remark

**Found by** a model that tried to break the fix for pushing devices at a restart, which had caused it.

**How it showed.** A device changed its scale by 1.5% and announced that while its only concentrator restarted. 20 of 20 rows exported 1.004 pu for 1.020.

**Cause.** The new process went on as if it had missed nothing, and took the later fall of the announcement for the moment of the change.

**Fix.** A reader that goes on without an inherited socket counts as having passed a step. If the next configuration differs, all frames since the last one are then kept under both.

**Test.** `test_a_change_during_an_orderly_restart_leaves_no_frame_misread_and_unmarked`.

**Found with it.** [waiting-frames-lost-at-restart.md](waiting-frames-lost-at-restart.md) and [behind-past-retention.md](behind-past-retention.md).
