# An agent forgot the time that it had been told

**Found by** the developers, while checking the proof that a spool from a machine with a wrong clock can't be judged.

**How it showed.** A machine's clock was 1 s slow through an outage. Its agent then reached a concentrator, and the machine rebooted before the spool had drained. 3,373 good frames were marked `stamp far from now`.

**Cause.** A stamp was disputed once, as the frame was read, and the cluster's time was only in memory. So a time that was heard later in that boot, or by an earlier process, counted for nothing.

**Fix.** The last time that was told in each of eight boots is kept in a file. A frame of an earlier boot is dated by it.
The first version only cleared frames. A model testing it had a machine and its device share one wrong clock, and frames that were an hour off exported as good.

**What is left.** A boot in which [no concentrator is reached](what-c37118-cannot-tell.md).

**Test.** `ABacklogIsJudgedByATimeThatItsMachineHeardOnlyAfterwards` in `tests/concentrator/device_clock_test.cpp`, and `ABacklogIsNotClearedByAMachineThatSharesItsDevicesError`. Each was seen to fail without its fix.

**Cost.** A small file, written after each new connection. If the cluster's clock was wrong when it last told the time, a spool that outlasts that boot is marked.
