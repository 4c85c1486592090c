# An estimator vouched for an old snapshot without a witness

**Found by** the author of [the earlier fix](old-snapshot-hidden-by-a-floor.md), as the race that it left open.

**How it showed.** Most estimators started together, and one on an old snapshot took its disk for unbroken. It would then vouch for history that only an absent estimator might have. That took no race if the outage was under 2 s.

**Cause.** It ignored every horizon that might be only another estimator's floor, and took the lack of any other for proof of a sound disk. After a short outage, the true horizons look like floors too.

**Fix.** In such a start, a disk counts as unbroken only if two other estimators each told of no later horizon than it has. The lasting mark over a whole outage still needs a disk that is known to be old.

**Cost.** A sound estimator that loses the race doesn't vouch for the time before its start while another is absent.

**Seen on the way.** A floor that is over 2 s old at the roll call is taken for a horizon, so a sound disk can count as old. That only adds doubt, and is as it was.

**Tests.** `Fence.AnOldSnapshotIsNotVouchedForIfEveryAnswerHasAnotherReplicasFloor` and `Fence.OldSnapshotsAreNotVouchedForAfterAnOutageOfAMoment` failed before. They check the fence's verdict, and not a read of history.
