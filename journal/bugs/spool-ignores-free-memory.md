# A concentrator with a full disk dropped frames while its machine had free memory

**Who found it.** A model that reviewed the list of limits, where it stood as one.

**Cause.** The spool's room in memory was fixed at 48 MB. Frames that had long been refused went at 24 MB, and new ones at 48 MB.

**Fix.** Memory has the disk's rule: the spool leaves as much free as it takes, up to 4 GB. It looks once a second, at the machine and at its control groups.

**Cost.** While both its disk and the stores fail, a concentrator can take half of the free memory. A limit that is set by version 1 of control groups isn't seen.

**Test.** `PlainFrames.OnAFullDiskNoneIsGivenUpWhileTheMachineHasFreeMemory`.
