# A replica that settled by the clock vouched for horizons that it had forgotten

**Found by** a model testing the core.

**How it showed.** Two estimators were cut off for 7 s, and the other three restarted on empty or old disks as the cut healed. With a deadline of a second or more, 29 to 154 versions had two contents.

**Cause.** A start believes three settled replicas, on the argument that one of them has its horizon. The first to restart had settled by the clock, with no memory of the others' horizons, and then counted as one of the three.

**Fix.** A replica that settles by the clock writes that floor into its ledger for every seat, so a settled ledger again covers all that its disk ever witnessed. The Spin model leaves the clock's part out, which is why it never showed this, and is unchanged.

**Test.** `Fence.AReplicaThatSettledByTheClockVouchesForNoLowerFloor`.

**Cost.** A replica that starts just after the others waits until they vote.
