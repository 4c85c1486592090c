# A known loss was written off, or hidden, and reads called the span whole

**Found by** a model testing the stores. Two disks were replaced and the rebuild met a rotten bit in the third copy: about 490 frames were missing at exit 0, and `doctor`
was content. And when a block was damaged in every copy, backfill and a round of restarts made reads whole again without its frames.

**Cause.** Damage was only in memory, and a later generation of the block hid the bad bytes from whoever might have found them again. A write-off took five answers for proof,
though two came from empty disks. And a block that had failed once was never read again.

**Fix.** Standing damage is in the file `damage`, which is saved before a segment can hide it. Before a write-off the store looks for the block: the very one anywhere, or a
larger one on a store with no damage there. If there is none it keeps the bytes and declares a loss, which every store records and lists to readers as damage, so readers of earlier releases see it too.
Only that store can end the loss, by getting the block back; it tries the bytes again every 30 s. While the matter is open, a reader takes no word from stores that haven't caught up,
and those wait up to 3 s before they call themselves caught up.

**Considered.** Having stores that catch up beside damage inherit the mark. After a total power cut all five would, and they would then keep each other from ever clearing it.

**What it doesn't do.** Size is evidence and not proof, and a lost index tells only which shards had anything: [fixed since](third-fault-written-off.md).
Three disks that are replaced at once leave nobody who knows. A loss that 0.2 has already written off or hidden isn't found. Before the upgrade is finished, only the one store knows.

**Tests.** `Losses.*` in tests/store/losses_test.cpp.

**Cost.** A new file and a new message. After a loss `three_copies` stays false, and `doctor` fails, until retention deletes the window; nothing lets an operator acknowledge it.
