# A store vouched for a copied folder that wasn't on its disk yet

**Found by** the history checker, in whose runs a store that came back with an old disk found segments damaged after a later power cut. It was listed as unexplained.

**Cause.** `cp` and `rsync` don't sync. The store synced only names at its start, so it counted those segments among the three copies while they were only in memory.

**Fix.** One `syncfs` before the summaries that a catch-up needs. Live frames don't wait for it. Syncing each file would make a start grow with the archive.

**Test.** `CatchUp.CountsNoCopyThatAPowerCutWouldTakeBack`, on simulated disks. It wasn't run with a true power cut.

**Cost.** On a shared disk, a catch-up waits for others' writes. That took 0.1 s in one try on a busy build machine. A small folder is [now synced file by file](catch-up-waited-for-other-programs.md).
