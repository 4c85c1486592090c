# Five empty disks were taken for a new site

**Found by** a model testing the core.

**How it showed.** With `deadline_ms` at 1000 or 2000, five estimators that came straight back with empty disks voted after half a second and decided published timestamps
again. 276 versions had two contents. At 250 ms a start took longer than the deadline, which hid it.

**Cause.** `Fence::try_to_settle` let a replica skip the wait for the clock's horizon if all four others answered and none knew a horizon of its own. That is true of a new site,
and equally of one that has lost every disk.

**Fix.** The exception is gone. Telling the two apart by a mark in the site's folder or in the stores was considered and dropped: a mark can be lost or old too, and it would
save only 4 s, once. The Spin model has no such exception, and is unchanged.

**Test.** `Fence.FiveEmptyDisksAreNotTakenForANewSite`. The agreement tests' fixture now waits out the first horizon, and the test of old slots lets the site run for as long as
its slot is old: both had relied on votes for slots from before the start.

**Cost.** A new site, and a new cell, makes its first estimate 4 s after its estimators start. `model recut` gives 10 s of notice, which covers that.
