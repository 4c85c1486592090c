# A concentrator whose disk hung didn't end

**Found by** a model testing the fix that [keeps dialled devices' frames on disk](dialled-device-forgotten.md), which caused it.

**How it showed.** After SIGTERM or `restart` it let its devices go, and then stayed.

**Cause.** An orderly stop waits for the writes that are running, and then saves its devices' files, with no limit.

**Fix.** A thread watches the whole stop. After 3 s in which no file was done it ends the process, or starts it afresh for `restart`. To the files that is a kill. The limit is for each file, so a slow disk with hundreds of streams still gets them all.

**Wrong guess.** The known test waited for the process to be gone. It can't be, even after SIGKILL, while strace delays one of its threads. The test now waits for what SIGKILL achieves there, and a second one blocks the disk with a file lease, which the kernel can interrupt.

**What is left.** The kernel keeps a process whose call it can't interrupt.

**Tests.** `test_a_concentrator_whose_disk_hangs_ends_when_it_is_told_to` and `test_a_concentrator_whose_disk_hangs_is_restarted`, both seen to fail without the fix.

**Cost.** A disk that takes over 3 s for one file is treated as hung.
