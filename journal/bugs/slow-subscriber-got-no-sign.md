# A slow subscriber got old estimates with no sign

**Found by** a model testing the clients. The manual had called it a limit.

**Cause.** A gateway holds two seconds of records, and the libraries handed them over like any others.

**Fix.** Both set `overdue` on a first record that they hand over after its deadline. With one gateway they go by the later of the two clocks, because a gateway that is read late seems behind.

**Considered.** The name `late`, which already means a first version after a skip.

**Wrong guess.** I first held that a key in JSON couldn't be true, because a line waits in the reader's pipe after it is written. That holds only for lines that were made in time. `watch --json` and HTTP now mark those that they make late. A line that then waits in a gateway's queue for a slow HTTP client, of up to 2 MB, still has no mark.

**Cost.** None that we could see.

**Tests.** `test_a_slow_subscriber_gets_no_old_estimate_as_if_it_were_on_time`, which was an expected failure, and `test_watch_marks_the_estimates_that_it_writes_after_their_deadline`, which also covers the C++ library's flag.
