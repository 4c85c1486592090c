# Two lost machines were recorded as a loss of the whole archive

**Found by** a model testing the core, and by one testing the operator's tools.

**How it showed.** A store was added on a machine that had one. Later that machine and another came back with empty disks. No frame was lost, but every read of the past exited with 3 for good, and `doctor` failed.

**Cause.** A shard goes on listing the store that its newcomer took over from. Empty disks were counted by store, and those two were on one machine, where they never made two copies.

**Fix.** They are counted by machine. So are the faults beside a damaged copy.

**Test.** `Handover.TwoLostMachinesAreNoLossThoughOneHadBothStores` fails without the fix.

**What is left.** A store that handed over long ago still counts as a third machine beside two members. Nothing records that its newcomer had caught up before the loss.

**Cost.** None.
