# Files that couldn't be read were replaced

**Found by** a model that tried the suspected losses of release 0.4.

**How it showed.** All five stores started with folders of the wrong owner for 8 s, and wrote empty logbooks over their events and alarm limits. When their tables of summaries were unreadable for 8 s, each scrubber deleted them, and they were the only record of deleted time.

**Cause.** A missing permission counted as a bad inode, and a bad inode as a lost file. Each store reasoned that the others had a copy, and none checked. A rename or removal needs no right to the file itself, so it worked.

**Fix.** A missing permission is an error of its own, at which a start waits and tries again. Segments still count as damaged, as that keeps their bytes. A keeper with an unusable logbook tries it again, saves nothing, and tells its peers by an even number for its life. Nobody catches up while three are in that state. Summaries are dropped only for bytes that were read and fail their checksum, or after other stores have just served every one of them.

**What was rejected.** Excepting only permissions leaves a passing I/O error just as fatal. A keeper that stays silent until it can read its file would keep the other four from catching up after a restart of all. Setting files aside needs a second name for every format, and readers would take the empty book for whole meanwhile. The first version also waited for a forbidden log, which broke the promise that one such file stops no store.

**Tests.** `tests/store/unreadable_test.cpp` tries both kinds of fault, on all stores and on two.

**Cost.** A store that may not read one of its own records takes no frames until somebody mends that. A page of unreadable summaries crosses the network twice.
