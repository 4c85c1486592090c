# A small load that feeds an open line is flagged as an impossible injection

**Found by** a model testing [the fix for lines that are open at one end](line-open-at-one-end.md).

**How it showed.** The model had a line open, which was live from a bus with a small load and gave it 15 to 120 Mvar. Where that bus's other flows were seen, it was flagged in 8 cases of 8. With the line dead, it was in none of 24. Values, statuses and bounds stayed right. A build from before that fix does the same.

**Likely cause.** That fix allows for the charging only in the variances of zero injections. The test of a bus's limits leaves it out. This hasn't been traced.

**Still open.** No fix was tried.

**Test.** `test_a_small_load_that_feeds_an_open_line_is_no_impossible_injection` is expected to fail.
