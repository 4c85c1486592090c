# A store's catch-up waited for other programs' writes

**Found by** CI on a crowded machine. In a rolling restart, store-2 didn't catch up within a minute. The nodes' logs were gone by the time of this search.

**Likely cause.** A starting store [synced its whole file system](copied-folder-not-synced.md), which builds and other tests were writing to. That is the only step found in a catch-up that waits for other programs' work. The minute itself wasn't reproduced. With 2 GB of others' writes waiting, that sync took 0.7 s, and syncing 20 clean files took 2 ms.

**Wrong guess.** No thread at idle priority is waited for, unless summaries outlast their frames. Beside eight busy loops on two cores, 59 catch-ups took at most 1.0 s.

**Fix.** A folder of up to 256 files is synced file by file. A larger one still takes the whole file system, as a flush for each file would make a start grow with the archive.

**Test.** `test_a_store_syncs_its_folder_and_if_that_is_small_waits_for_no_other_programs_writes`, which holds up the call with strace.

**The two upgrade tests** failed in the same run, whose log has a second run of the C++ tests in it. Their estimators stood still for 100 to 190 ms about once a second. One had 6.5% of skips, and the other's first estimate was dark. That is the known shortage of cores, and nothing was changed for it.
