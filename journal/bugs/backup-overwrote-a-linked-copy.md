# A run into an older hard-linked copy spoilt the newer copies' summaries

**Found by** a model testing the operator's tools, as the sibling of [the fault in pruning](pruning-spoilt-a-linked-copy.md).

**How it showed.** A site was restored from an older `cp -al` copy, and then backed up into that copy. `backup verify` found the newer copies' tables damaged.

**Cause.** A run appended tables where its own index ended. In a shared file, the newer copies' tables lay just there. Files that a cut run had left were also emptied in place.

**Fix.** A backup appends at the file's end. A store still reuses that room, or each failed write on a full disk would take more. `Disk::create` unlinks a file that has other names.

**Test.** `test_a_run_overwrites_nothing_in_a_hard_linked_copy`. Its first form waited for one particular file to grow, and once ran out of time.

**Cost.** The skipped bytes stay until a third of the file is out of use.
