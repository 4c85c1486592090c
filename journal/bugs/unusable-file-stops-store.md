# One file that couldn't be opened stopped a store, and every other's catch-up

**Found by** two models, testing the stores and the operator's tools. With a bad inode under a segment, no damage was reported and no store could catch up. With one under a log or `clock`, the
store never started. On a disk that had turned read-only, no segment could be read.

**Cause.** A failed open threw, whatever the reason, and gave up the whole pass or start. Files were opened for writing even to be read.

**Fix.** Errors that lie with the file (EIO, EUCLEAN and a few more; another model's test showed that ELOOP was missing) have a type of their own. Such a file counts as missing, which the store already copes with, and failing to remove it is no error.
A lack of descriptors or of permission is still an error: taken for damage, it would have a whole archive copied again. A file that can't be opened for writing is opened for reading.

**Tests.** `SickStore.StartsAndIsMendedWhicheverFileIsUnusable` and `Disk.ReadsAFileThatItMayNotWrite`.

**Left.** A segment or log that the store has no permission to read still stops it, and the segment stops the others' passes too. A bad inode can't be replaced, so under `expired` it stops retention until the file system is checked. Whether a store starts on a read-only disk wasn't tried.

**Cost.** A segment with a bad inode is found damaged, and mended, again after each start.
