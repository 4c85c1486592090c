# One estimator's unreadable file stopped summaries and retention everywhere

**Found by** a model testing the stores. Our fix of unreadable files caused it.

**Cause.** The file's span stayed overdue for ever, and stores went by the worst of all five accounts.

**Fix.** Any three accounts cover every published estimate, as they do when two estimators are down. So stores go by the third best of those whose disks are unbroken.

**Considered.** Recording the span as unknown after a while, which is a false doubt for good. Treating the file as a lost disk, which hides a loss if all five have such a file.

**Cost.** None that we could see.

**Test.** `test_one_estimators_unreadable_file_puts_no_history_in_doubt`.
