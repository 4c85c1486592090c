# Stalled disks stopped the estimates

**Found by** the upgrade test on a disk that other work stalled, and shown again by a model testing the core.

**How it showed.** Four seconds into a stall of the estimators' disks, all five stopped voting.

**Cause.** A replica votes only below a horizon that three replicas have synced, and that lies 4 s ahead.

**Fix.** The horizon serves two kinds of start. One or two replicas that restart read it from three running ones, for which memory is enough: the Spin model has always had only that. When most start together, only disks are left.
So after 1.2 s without a sync, a replica asks the others to answer from memory, and then has three stores sync what three have answered. A start of most replicas reads the stores too. No replica votes past a horizon that three disks have.

**Considered and dropped.** A longer lead only moves the limit, and every restart sits out as long. Going by memory and the clock alone would leave a clock as the only guard of one content for each version.

**Tests.** `Estimators.GoOnWhileTheirDisksStall`, `Estimators.WhatWasVotedOnDuringAStallIsNotVotedOnAgain`, and for the limit `Estimators.VoteOnNothingPastAHorizonThatNoDisksHave`.

**Cost.** Four messages, a thread in each store, and a file there after a stall. A start doesn't wait for stores that are down. It then has only the clock for what was voted on during the stall.

**Still open.** If the stores' disks stall too, estimates stop. That is past any fix that keeps one content for each version by the disks alone. Let all disks stall at T, and compare a power cut at T + 1 s with one at T + 100 s.
The disks hold the same in both. After the first, replicas must vote again within seconds of T. After the second, with clocks that come back as wrong as that, they would do the same, so they can't have voted on those timestamps before. A longer lead only moves the limit.
Gateways skip with a reason meanwhile, and the replicas log the cause.
