# Subscribers hung, or lost estimates untold, as their bus left a lost cell

**Found by** a model that was set to break [the fixes at a new cut](recut-loses-or-repeats-records.md). Both bugs were older.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A subscriber that was 1.6 s behind at the cut never got another record | A piece of the new model changed the cells that earlier timestamps waited for too. The new cell sent nothing for those, and each later piece renewed the wait for a backlog. | A model holds from its piece's timestamp. Later records alone prolong the wait for 2 s at most. | `Recut.OneThatIsBehindFollowsItsBusOutOfALostCell`, `Subscription.ALateRecordThatNeverComesIsSkippedThoughLaterOnesDo` |
| After a failover just before the cut, estimates were skipped for up to 1.6 s, and came neither late nor as a notice | The gateway took up the new cell only at its next round of plans | It does so at the first skip whose timestamp has the new model, and tells the client | The first of those |
| HTTP streams lost the cut's first timestamp, and so did a client that heard no gateway just then | It skipped under the former cells, and dropped the new cell's late estimate | A skipped timestamp takes a late estimate from any cell. A gateway sends the new cell's for the skips that a start names. | `Recut.OneThatHeardNoGatewayAcrossItGetsTheNewCellsEstimatesLate` |

Python has the same changes, and no test of its own for them.

**What failed.** At first every skip told of the site's model. That overruled a cell's estimate when the gateway was behind with the site's changes, which `Recut.AClientFollowsItsBusIntoALostCell` caught.
