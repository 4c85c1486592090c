# A file without permission to read stopped a store, and the others' catch-up

**Found by** a model writing tests of open bugs, after the fix for bad inodes had left this case out on purpose.

**How it showed.** With mode 0 on a log, the store never started. With mode 0 on a segment, no store with a new disk could catch up.

**Cause.** A lack of permission threw an ordinary error, which gives up the whole start or pass.

**Fix.** A file that exists and may not be read is unusable, like one with a bad inode. The earlier worry was that an archive restored under the wrong owner would be copied again. It is, and that is right:
a copy that the store can't read is no copy. Nothing is written off unless the others show that nothing saved is missing.

**Tests.** `test_a_store_starts_though_a_log_file_cannot_be_opened` and `test_one_unreadable_segment_keeps_no_other_store_from_catching_up`.

**Cost.** That copying.
