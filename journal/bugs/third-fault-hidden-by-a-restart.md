# A restart hid a third fault in a window without a receipt

**Found by** a model that followed up a suspicion with random orders of starts and reads in the simulator. A sweep of fixed delays had found nothing, because its windows all had receipts.

**How it showed.** Two disks were new, and the third copy of a recent frame was damaged. In 3 of 600 seeds, reads lacked that frame and were called whole.

**Cause.** A new disk doubts a window if it counts three faults there just as it becomes sure. After that nobody counts its disk as lost, and a loss that no receipt or doubt backs is written off. The count could miss a fault in two ways.
The other new disk could be away for a moment. Or the damaged store could have been killed before it had saved or told of its damage.

**Fix.** A new disk waits for an absent store that could be the third fault. That alone left 17 failures in 3,600 seeds. A store now also tells of damage before any answer that shows it, and a new disk remembers all that it was told. No seed of the 3,600 then failed.

**Test.** `Losses.AreKnownHoweverStartsAndReadsInterleave`.

**Cost.** Beside two new disks, a recent window is doubted even if its damage was mended in the meantime.
