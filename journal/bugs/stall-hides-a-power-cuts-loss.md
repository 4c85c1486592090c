# A power cut during a stall of the disks hid its loss

**Found by** a model testing the core. [Going on through a stall](stalled-disks-stop-estimates.md) had caused it.

**How it showed.** The estimators' disks hung for 25 s, the power failed, and the estimators booted before the stores. 31 published estimates weren't in history, which exited with 0.

**Cause.** The mark is dated by the last horizon. In a stall only the stores have that, and a start read them only until it had settled.

**Fix.** It asks each store until that has answered, and marks again if one shows a later horizon of an earlier life. Until three have answered, it tells the stores that all the time since its own disk's horizon is in doubt, and writes that span to `unkept`, so that a second start asks again.

**Test.** `History.MarksWhatAPowerCutInAStallHasCostThoughTheStoresComeLater`, with one start and with two. It fails without the fix.

**What the fix broke.** At first a second start marked that span for good, though no disk had stalled, as a model that tested the fix showed. The span now has fields of its own, and is marked only if the stores show a stall
(`History.OfAnOutageWithNoStallIsWholeThoughOneRestartsBeforeTheStores`, which fails without that).

**Cost.** After a power cut in a stall, a second start before three stores are up marks the whole outage.
