# Losses with three old disks, five empty ones, or a newcomer's went unnoticed

**Found by** the developers, who listed the first two as a limit, and a model testing the operator's tools.

**How it showed.** `export` exited with 0 and lacked saved frames: after three stores were put back from backups; after all five disks were emptied; after three were, on a site that had once been given a store (8,688 of 64,430 frames);
and after four were and one former disk came back (a fifth of the frames).

**Cause.** Only an empty disk knew that it had lost anything, and only beside an older one. A shard's newcomer was never counted, since a handover doesn't end. And any one former disk made a whole loss good.

**Fix.** A store that has caught up raises a count every 2 s, and tells it once it is synced. The other stores and the estimators remember it, so a disk that starts with less is known to be behind. Three that were so together make a loss, even if the word comes after they have caught up.
A newcomer counts once anybody has heard a count from it. A former disk takes only its own store out of a loss, and what is left stands if it is three or more.

**What failed.** Seed 6 of the test with two old disks at a time recorded a loss where there was none. A store said `caught_up` up to 100 ms before its count was on the disk, and a power cut then left it looking old beside the next two. It now says so afterwards.
Seed 3 then showed another false loss: a store held a peer's word from before its power cut against a third store's sighting from after it. A store now goes only by its own sightings and each peer's own word,
and answers readers once the others have judged it. Seed 40 still shows the first, for empty disks on a site so young that no count has been heard; that is [fixed since](caught-up-before-it-was-written.md). All were on seeds that the first four didn't draw.

A model testing this fix found that a restart of a restored store hid the loss, or kept it at the whole archive. The backup's end was taken from the newest window at that start, and what a disk had outlasted was only in memory. Both are now in `origin`;
`Losses.SinceABackupAreNeitherHiddenNorWidenedByARestart` shows it. Its third find [has its own file](backups-from-before-a-catch-up.md).

**Considered.** Concentrators as witnesses: an owned one could have the archive marked as lost.

**Tests.** `Losses.Of*` and `Losses.AreNotSeenInOldDisksTwoAtATimeAmongPowerCuts`, and `Handover.ANewcomerThatHasCaughtUpCountsAmongThreeEmptyDisks`.

**What can't be known.** If every store's and estimator's disk goes back to one moment and all restart, each node has just what it would have had if the site had been off since then. No rule can tell the two apart.

**What is left.** If only estimators know, a read that comes before the first of them has linked is called whole. Nothing lets an operator acknowledge a loss.

**Cost.** Two syncs every 2 s at each store, and every 30 s at each estimator. A store that has started answers no reader for up to 3 s while another is down.
