# Backup

**The problem.** There was no command and no page. A trial of the product copied five running stores with rsync, which worked. But it took three copies of everything, needed a shell on every store's machine, left out the keys, and nothing could check the copy.

**The decision.** `meridian backup` reads the stores over their links, as a sixth store would, and keeps one copy. [docs/operate/backup.md](../docs/operate/backup.md) describes the result.

## Options

The first column's were argued and not built.

| Considered | Built instead | Why |
|---|---|---|
| Copy every store's files, and share equal blocks | Blocks come from the listing that repair uses | Surplus copies move between stores during a slow copy, and a file listing grows with the archive. The stores' fingerprints of pages and windows already tell what has changed. |
| A list of the kinds of data | Every stream that repair copies, and every other file of a store except a short list about its own disk | Summaries and switching states were being added at the same time. Both came through a restore with no line written for them. Only `--prune` had to learn that retention now goes by kind. |
| Restore by sending frames to running stores | Restore writes their folders before they start | Admission refuses old frames, and stores that start empty would first pass for a new site. |
| A new kind of doubt for the time after the backup | Each restored disk says that it is old, and owes the receipts from the backup on | The stores then reach the doubt by the rule that they have for any three old disks, and its end is the moment when they meet, however long after the restore that is. |
| Update the backup in place | Files that the manifest names never change | A run that is killed would leave estimates whose models the backup lacks. |

## What a restored site can't know

A station may backfill 30 days. So a gap in the backup may have been filled and acknowledged afterwards, and with every machine gone nobody knows. The restored site therefore doubts gaps in frames for 30 days before the backup. Estimates aren't doubted there, since the estimators had told the stores that none was waiting.
This marks gaps that were real ones. Leaving them unmarked would have called a read complete that lacks acknowledged frames.

The summaries at first took this for an ordinary doubt, so a month's trend of a restored site read every frame, and even every estimate. They are now used, and a trend is in doubt only if it then lacks a frame that was due.

A restored site whose stores are started without their data looked exactly like a new one, and would have answered "no rows, complete". So the site's folder gets a file `restored`, and an empty store that sees it counts as a lost disk.

## Measured

One run, on a generated archive of 11.0 GB (an hour of 11,000 buses' estimates, and of 100 stations' frames). The stores' files were in memory, and the backup on a virtual disk at idle priority. Five stores, five idle estimators and the command shared three cores.

| Step | Time | Memory |
|---|---|---|
| A first run, killed after 8 s | It left 0.58 GB, of which the next run kept about 0.4 | |
| The next run, 10.6 GB | 57 s, of which 35 s of processor time | 85 MB |
| A run with nothing new | 0.8 s, 6 MB fetched | 53 MB |
| `verify`, from the page cache | 3.2 s | 23 MB |
| Restoring one store, 6.1 GB | 6.2 s | 120 MB |

That is 186 MB/s, where a full-size site makes about 15. Its effect on the state's age under live load wasn't measured, nor a backup of many days.

## What is weak

- A side file that is written in place, at the same size, would not be copied again. None is today, and only a comment says that none may be.
- The backup trusts the stores' blocks, and has its own checksums only from the moment it writes them.
- The summaries have one copy, and a damaged index costs a whole page of one family.

## A backup must not get worse

Copying side files without knowing them was wrong for the two kinds that are saved data. When all five stores' logbooks and summaries were spoilt, the next run copied that, and the restored site had lost its alarm limits.

| Option | Outcome |
|---|---|
| Refuse the run | One lost summary would stop all later backups. |
| Keep the old file if the new one is worse | A page that has lost one window and gained another needs both. |
| **Merge by the stores' own rules** | Chosen. The backup fetches later editions with the code that a store uses, and merges logbooks entry by entry. It also keeps one copy of the summaries where it had five. |

## Two copies of one site

An address can be used only once on a network, so a second copy needs new addresses or another network. `restore --host` now refuses while an old node answers, and `doctor` asks at the old addresses later.
The restore also voids credentials that the original issued to the moved nodes after the backup, once the restored site hears of them. A backup follows a site through a restore only from its own last run, since two copies that took turns would have merged two contents of one version.

I considered having restored nodes dial the old addresses for ever, and shut out whatever answers. A rehearsal on a network that reaches the real site would then stop that site. Copies that can't be reached remain a limit.
Neither check sees an old node that has revoked the administrator's credential in the backup.
