# A change that was undone before its configuration came was exported wrong

**Found by** a model testing the clients and connectors.

**How it showed.** A pushing PMU's scale was changed by 10% and put back 30 s later, both with bit 10. 300 of 600 rows were wrong, with no remark.

**Cause.** A configuration that read like the last cleared all held frames. The same hole was open when another PMU had changed for good: the frames then went under both configurations, which read the same for this one.

**Fix.** Each PMU that reads the same is looked at by itself. If its bit fell as its data jumped, or did either while its change count moved by two, the held frames before that are marked `unknown configuration`.

**What is left.** A device that counts no changes, and undoes one that is too small to show as a jump. That is also what two changes of a name look like, or a PDC that raises every bit for one PMU.

**Test.** `AChangeThatIsUndoneBeforeItsConfigurationComesIsMarked` in `tests/devices/session_test.cpp`, seen to fail without the fix.

**Cost.** The mark goes on all the stream's stations.
