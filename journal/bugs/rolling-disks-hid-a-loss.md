# Three disks that were replaced in turn left a hole that `history` called complete

A tester stopped the stores, let three estimators publish alone, and then emptied their disks one at a time.

With all five heard, a store took any accounts for enough. That shows that nothing waits, but not that nothing was lost. An account now says whether the others' ledgers prove its disk lost. With three such accounts, a store doubts the span and tells those estimators, and the one that lost its disk first records a gap.

Counting `known_from` alone was rejected: upgrades and joint starts set it too. So was waiting for `accounted_until` to clear a loss, as that lags by 13 s and would mark a quick replacement under working stores. Three other estimators' word that nothing waits clears it at once.

The cost is a byte in each account, a new message, and a mark even if the two other estimators had kept everything. It doesn't cover a site whose upgrade to 0.5 is unfinished, or three stores that never had an account. It also missed [three disks that go in one moment, and all five](three-disks-at-once-hid-a-loss.md).

`History.MarksWhatWentWithThreeDisksThatWereReplacedInTurn` and `test_history_tells_of_estimates_that_went_with_three_disks_in_turn` show it. `History.IsWholeAfterEveryDiskIsReplacedInQuickTurn` guards against needless doubt.
