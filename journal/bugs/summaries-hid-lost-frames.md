# Summaries hid lost frames

**Found by** a model that tested the stores of release 0.4.

**How it showed.** After three stores got empty disks, `export` exited with 3, but `completeness` called every lost frame present and exited with 0.

**Cause.** A store that holds nothing of a window vouches for any summary of it, as it must after a deletion.

**Fix.** Once three disks are known to have been lost together, every earlier summary of a window that isn't deleted is outdated. It is made again from a read that goes by the receipts, so only windows that really lack something are doubted.

**What was rejected.** Reading the frames for all the time before such a loss would have left long trends slow for good.

**Test.** `Summaries.DoNotHideWhatWentWithThreeDisks`.

**Cost.** After such a loss, long queries are slow and retention waits until the stores have been through the archive. It takes a finished upgrade to release 0.5.
