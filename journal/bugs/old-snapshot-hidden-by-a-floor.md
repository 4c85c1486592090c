# Another estimator's floor hid an old snapshot

**Found by** the author of [the dated accounts](history-trusted-old-accounts.md), as a race that they left open.

**How it showed.** Four estimators started together, one on an old snapshot. That one took its disk for unbroken, and so would vouch for history that only the absent fifth might have.

**Cause.** It judged its disk by the horizon that the others had for it at the roll call. With one absent, that comes 2 s after their first answers. An estimator that settled in between had by then put its own floor in the place of every horizon.

**Fix.** A starting estimator remembers each horizon that it hears of for its seat, and goes by the highest that can't be such a floor. Voting is unchanged.

**What stays.** Nothing is left to go by if every answer that it ever gets already has the floor.

**Test.** `Fence.AnOldSnapshotIsNoticedThoughAnotherReplicaSettlesFirst` failed in all 20 seeds before. It checks the fence's verdict, and not a read of history.
