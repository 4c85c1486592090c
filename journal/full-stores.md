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

## Nothing that deletion waits for may wait for room

Logging on real processes showed what the last window was waiting for. The property had missed it because it sent no estimates, and its estimators said that they had nothing to save. It now sends estimates and corrections, names the unsaved ones in the accounts, shortens either kind or both, lets all five restart with no summaries made, and may lose a store. It found three circles.

| Deletion waited for | Which waited for | Now, while a store is over 90% full |
|---|---|---|
| A settled receipt | Repair of a second version that had reached one or two stores. The earlier cure covered only slots with nothing on three. | Any receipt will do. It lists what three machines held, and so still shows that the kind is gone. |
| The summary | The estimators, which had yet to save that window's last estimates | The summary of a window that is past its time is made without them, and is doubted. |
| A maker | A store that had caught up, which takes room after a restart | Any keeper makes it. A read is complete if all five answer. |

A fourth fault showed in 1 of 90 seeds. A burst of writes took the room for small files down to 340 KB, and the reserve then took all that the log's removal freed. That room now comes back first.

The first form of the wider property failed 19 of 24 seeds on the old code, and its last form passed 120 of 120. The forms differ, as some of the first failures were the test's own: a starved worker never ends the job that it has, and two stores may keep frames that were never acknowledged.

The wider form is `FullDisks.DeleteEitherKindOnceItsTimeIsShortenedAndKeepAllOfTheOther`. It first replaced the old one, but a review found it looser: it waits longer, and asks for new writes only when both kinds go. So the old one stays beside it, and `FullDisks.TakeWritesAgainOnceOneKindsTimeIsShortened` asks for them when one kind goes.

Comparing blocks item by item was designed again, and again not built. Merging even one frame writes its whole block anew, so the catch-up would still need about a window. It would have made the third circle rarer, and not ended it.
