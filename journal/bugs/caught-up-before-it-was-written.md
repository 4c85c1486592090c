# Disks that were replaced two at a time were recorded as a loss

**Found by** a model fixing the stores, on seed 40 of `Losses.AreNotSeenInOldDisksTwoAtATimeAmongPowerCuts`.

**How it showed.** In a site's first seconds, two disks were replaced, and after `caught_up` two more, with a power cut at the rest. Reads of that time were incomplete for good, with nothing lost.

**Cause.** A store said `caught_up` up to 100 ms before its disk did, unless it had been told that the disk was old. After the power cut it still looked new, beside the next two.

**Fix.** Every store says `caught_up` only once that is synced.

**What failed.** The first try held it back only for disks that were empty or known to be old. Seed 6 then recorded a false loss: only an estimator knew that a disk was old, and its link came up after the store had said `caught_up`.

**Tests.** `Losses.ANewDiskSaysThatItHasCaughtUpOnlyOnceThatWouldOutlastAPowerCut` fails without the fix. `Losses.AreNotSeenInDisksReplacedInASitesFirstSeconds` first showed the bug, but other changes have since moved its seed's timing, and it passes without the fix too.

**Cost.** `caught_up` comes up to 100 ms and two syncs later. Reads don't wait for it.
