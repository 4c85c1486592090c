# A spool dropped a frame that too many others had passed

**Found by** the project's own list of known issues.

**How it showed.** A spool with room for ten frames dropped its only one after 160 had been acknowledged behind it.

**Cause.** The sender and both spools kept a place for every sequence number from the oldest frame on, so that span had to be limited.

**Fix.** `Ledger` keeps only the frames that wait. On disk, one empty file stands for any run of acknowledged frames, which older releases read alike.

**What didn't do.** Copying old frames forward under new numbers was ruled out: a power cut between the old file's removal and the new one's sync would lose them.

**Tests.** `AnOldFrameIsKeptHoweverManyPassIt` in `tests/station/sender_test.cpp`; `KeepsAnOldFrameInAFewFilesHoweverManyPassIt` in `tests/agent/disk_spool_test.cpp`.

**Cost.** 16 bytes a waiting frame in the sender, where it was 8.
