# Full stores

**The problem.** Every site with no retention time fills all its stores at once. Freeing room then takes room, for segments, receipts, summaries and rewritten windows. A store kept an empty file for that, but gave it up whole as soon as it had a use. Other programs could take that room, and no shorter retention time helped after that. Deletion also waited for summaries that were made only in idle time.

**The decision.** The reserve lends each such write what it lacks, at that moment, and takes the room back as soon as any is free. It is a `Disk` that wraps the real one, so no writer knows of it. Summaries are made at normal priority while a store that deletes only what is summarised is over 90% full.

## The property

`FullDisks.RecoverOnceRetentionIsShortenedAndDropNothingUntilThen` fills disks of 28 MB with windows of about 1 MB. Four times, other programs take all that is free, and stores restart. Then retention is shortened, in some runs with no idle time for summaries.

| 30 seeds | Before | After |
|---|---|---|
| Never take writes and have three copies again | 23 | 0 |
| Lose a frame that they had acknowledged | 0 | 0 |

The first column's runs also waited up to a minute for a catch-up after each round, so their timing differs.

## Options

These were argued, and not built.

| Option | Why not |
|---|---|
| Make each segment out of a file that was allocated in advance | No other program could ever get the room. But every receipt and summary would need such a file too, which amounts to a file system. Lending leaves a gap of one system call. |
| Keep a segment in memory while the disk is full, and its log with it | It would need no room at all. But a copy that repair has made would be on no disk, and the catalogue would name files that a restart doesn't find. |
| Let receipts and summaries always use the reserve | A store that others have filled goes on fetching those of the stores that still work, and would use it up. |
| Raise the summaries' thread's priority | A thread that has gone idle can't come back without a privilege. There is a second thread instead. |

## What failed

The first reserve took back all that was free, and held three windows. On real disks of 80 MB that was half the disk, and three stores had no room left for the very change that shortened their retention time. The property had missed it, as its stores are told of changes without saving them. A write now leaves small files the room that they had, up to 2 MB, and the reserve holds two windows.

Deleting only the estimates from full stores of 80 MB still stops at the window in which they began to refuse writes, although earlier windows go. One kind goes only once the window has its summary and a settled receipt. The guess was that the receipt waited for repair to copy frames that had reached one or two stores, while repair waited for room. With all five counted, such a frame can't have been acknowledged, so the receipt is now settled without it. That didn't free the window, and what it still waits for wasn't found.

The property first also asked that every store catch up between the rounds. The old code failed that in all 30 seeds, and the new code still did in most. As stores fill one after another, each holds its own parts of many blocks. A catch-up copies every version that three others don't have, and on so small a disk that is more than the reserve.

The first guess was the limit of eight windows that a catch-up may borrow. Lifting it changed no figure. The real cure is to compare the versions item by item, and to copy only what fewer than three machines hold. It wasn't built. Such a store stays behind until room is made, and reads meanwhile use the others.
