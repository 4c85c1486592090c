# Files that couldn't be read passed for missing ones

**Found by** a model testing [the first fix](unreadable-files-were-replaced.md), and one that read the code.

**How it showed.** Nodes started with files that they had no permission to read.

- With a hold's change unreadable on every node, retention deleted all 7,168 held frames.
- With unreadable logs, `export` lacked 5,740 acknowledged frames and exited with 0.
- With unreadable summaries on their three holders, the other two made empty ones, and the three took those for a replacement.
- With unreadable `*.unsaved` files, `history` lacked 288 published estimates and exited with 0.
- One unreadable logbook kept all five from catching up. The first fix caused that.

**Cause.** Each reader logged the failure, and then vouched as if there were no file. The records of deletions, damage, coverage, trails, sightings, intents and retention, and a gateway's waiting events and incidents, were also overwritten after a failed read.

**Fix.** A node claims nothing that the unread file could contradict. An unread change counts as one that is still to be fetched. A store starts without a log or record only once three others have started, and then counts as a lost disk. An unread page of summaries is unsettled, so nobody makes it anew, and it is given up only when three other keepers have served theirs. Unread estimates stay in the estimator's account. An unread record of the retention time means for ever. The other files are tried again, and aren't written before they have been read.

**What was rejected.** Counting every unread log as a lost disk at once would leave a lasting doubt on frames that are all there. Never starting without it lets one bad inode stop a store.

**Left as it was.** An estimator's `steps` and `branches` are replaced only by newer ones, which it has learnt or got from the stores. An unreadable change in a bundle is passed over, as nodes keep their own copies.

**Tests.** `tests/store/unreadable_test.cpp`, `History.TellsOfUnsavedEstimatesThatCannotBeReadAndGetsThemOnceTheyCan`, `RetentionTime.ARecordThatCannotBeReadShortensNothingAndIsKept` and `test_a_hold_that_no_node_can_read_still_keeps_its_span`. The sightings, intents, waiting events and incidents have no test of their own.

**Cost.** Three stores with unreadable logs take no frames until somebody mends or removes those. So does one, while two others are down. Estimators don't start while no node can read one of their changes. A small file that stays unreadable isn't kept up to date until it is removed. A page of summaries crosses the network up to five times when it is replaced.
