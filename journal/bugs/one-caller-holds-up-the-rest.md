# One caller held up a node, or every other caller

**Found by** a model testing the guards.

**How it showed.** A viewer sent 50,000 status requests in one write to each estimator, and no estimate came for 6 to 15 s. Queries whose clients had gone ran on, and kept a
short one waiting for 22 s. One `/model?hash=` with a wrong hash blocked that route for 11 s. `/trend` gave 6.7 million values against a limit of 2, and a trial site's
`/metrics` answered any `Host`.

**Cause.** Nothing counted what a caller cost. A stream serves all the messages of one read in one turn of the loop. The query pools were first come, first served, and libevent
doesn't read a socket while its answer is awaited, so it never sees a client go. `/trend` counted the channels of the model at its start alone, and `/metrics` had a check of
its own that lacked the `Host`.

**Fix.** `UserTurns` stands between every user's link and the node, whatever the kind of request: 2 ms a turn for all users, a share of the thread's processor time for each
credential, and a refusal once 1,024 requests wait on a link. A pool gives one credential half of its threads, asks the sockets ten times a second whether their clients are
there, and stops a read of the archive between batches. A search for a model by its hash runs among the other long queries.

**What was dropped.** A cache of the status would have mended one kind of request only. Closing a link as soon as its credential is over its share would have hit 150 honest
subscribers with one certificate as they fail over; for the same reason a gateway gives no credential a share, only the slice. Reading the status's three small files on another
thread would make `doctor` and `key rotate` act on old answers, so they are still read on the node's own.

**Tests.** `node/user_turns_test.cpp`, `QueryPoolTest.OneUsersQueriesLeaveThreadsForOthers` and `QueriesEndWhenTheirClientsHaveGone`, and `lab/operating/test_access.py`. These
replace three tests of the open bugs that measured seconds and skips.

**Cost.** One credential runs two queries of a kind at a time, where it ran four. A client that shuts its sending end and then awaits a slow answer gets a 500.
