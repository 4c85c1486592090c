# A subscriber on a busy loop waited for ever

**Found by** CI, as a rare failure of `Subscription.ALateRecordThatNeverComesIsSkippedThoughLaterOnesDo` under the sanitizers.

**How it showed.** The C++ client gave neither an estimate nor a skip for 20 s, although later estimates kept coming. Stopping the test's process for about 30 ms, four times a second, made it fail at the first try.

**Cause.** Any pause of the loop of over 16 ms began two waits afresh: the 2 s for a late record, and the 1.5 s for a silent link. One such pause in each span put them off without end. A loop that was busy in every turn gave no skip even when no gateway spoke. Python's client has no such reset.

**Fix.** A pause now puts those waits off by its length, less 0.1 s for each firing of the timer. The sockets are read between any two firings. So one long pause is still excused, and the slowest loop gives up after 15 or 20 turns. Excusing the whole pause would have counted 1 ms of each turn, or a minute's wait on a loop that takes 30 ms a turn.

**Tests.** `OnABusyLoop.ALateRecordThatNeverComesIsSkipped` and `OnABusyLoop.ASilentGatewayIsDialledAgainAndItsTimestampsAreSkipped` both fail without the fix. The first test is unchanged. With a twentieth or a fiftieth of a processor it failed 8 runs of 8 before, and none since.

**Cost.** A subscriber whose handlers keep it from a due estimate for 2 s and 20 turns now skips it, and gets it late.

**Wrong guess.** The first failure came on a crowded machine, and was put down to that. The second held back many other fixes.

**The same kind elsewhere.** The 89 unit tests that use the real clock were run in the same way. With a twentieth of a processor, `HttpDoorTest.AUserDoesNotWaitForTheEndOfAFloodFromAnotherAddress` failed 3 runs of 4. With a fiftieth, five client tests failed now and then. These weren't traced. CI had run them at idle priority beside the clusters, and now runs those suites once the clusters have ended.
