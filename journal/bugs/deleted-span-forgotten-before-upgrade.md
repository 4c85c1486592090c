# Disks replaced before an upgrade from 0.1 forgot what retention had deleted

**Found by** a model testing the operator's tools, at 10f388f.

**How it showed.** Every store's disk was replaced in turn between `restart` and `upgrade`. A deleted span then exported as empty, with exit code 0.

**Cause.** The list of deleted windows travels in outlines, which 0.1 doesn't know, so none are sent until the upgrade is finished.

**Fix.** A store that catches up without outlines asks the others for a listing of each span, past the retention time, in which nobody has anything. 0.1 answers that, and says whether any of it was deleted.

**Test.** `Expired.DisksThatAreReplacedBeforeAnUpgradeFromTheFirstReleaseLearnWhatWasDeleted`.

**Cost.** One more round trip for each such span. Its windows that never had data read as deleted too.
