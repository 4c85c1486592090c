# Held frames are appended to one log

This log has since been replaced by [saving held frames at once](saved-first.md).

## The problem

A reader holds a device's frames while it awaits the configuration. Those frames are nowhere else, and the stated limit for a plain device's frame to reach a disk is a second.
Each save rewrote all that a stream held, in a file of its own, with two syncs. So its cost grew with the length of the hold and with the number of streams, and saves were spaced out to as much as 10 s.

Reading the code showed a second gap. A stream's file was emptied at the first tick after its frames were released, though up to 256 MB of them could still be waiting in memory for room in the spool.

## Options

| Option | |
|---|---|
| Rewrite more often, within a rate of bytes and files | The first fix. It mends only small holds. |
| An appended file for each stream | Hundreds of streams still need hundreds of syncs. Not built. |
| Put held frames in the spool | Its records are one station's, under a known configuration. Held frames have neither. Not built. |
| **One appended log for all streams** | Chosen: one write and one sync every 200 to 250 ms, of only the new frames. |

Each record says from which chunk on each stream is still needed, so the newest record alone decides what a restart recalls, and files can go in any order.
A file that is under a quarter needed has its chunks moved to the newest. Otherwise one device that holds a trickle for hours would keep all that a large PDC ever held.

A chunk stays for 2 s after its frames were released, and for as long as released frames wait or the spool is behind. A process that dies in that time recalls them under the configuration of the first, just as if it had died before the new one came.

An orderly stop still writes the held frames to the `device-*` files too, so that release 0.3 finds them if an upgrade is given up.

## The test

Our first test passed on the old code. It killed the readers 2 s after its one span, and the old code's save, 3.75 s after each start, happened to fall in between. It now kills them three times, a second after each span.

## Second copies that waited for first ones

Once, on a crowded machine, only 60 of 65 held frames were in the archive 20 s after their concentrator's restart. The guess was that second copies had used the allowance that first copies waited for, so they were held back for up to 30 s while the stores put frames off. But second copies put themselves off too, and a large PDC's 300 s of held frames then missed their 35 s in three runs of five. Without that rule they took about 25 s in six runs of six, and the 65 frames came in 56 runs of 56. So the rule went. The next run of the whole suite of devices then had 60 of 65 again, so the guess may have been right and only its rule too wide.

The frames were late, and not lost. A store charges a route 32 KB for each block of the past that it opens, which at 10 frames a second allows 51 at once and then 2.6 a second. It seals such a block after 3 s. Every later copy of a frame then pays again: the second copy, the spool's page that a restart offers again, and the held frames in the session's file. Whichever page came first took the whole allowance.

The seeded world showed it in 3 of 16 seeds, where the count stood at 57 or 59 for about 20 s and reached 65 after 23 to 32 s. Two first tries showed nothing. In one, a second concentrator brought an allowance of its own. On real processes, eight runs with the restart at other moments passed too.

| Option | Verdict |
|---|---|
| Count only the put-offs of first copies, at the concentrator | After a restart it doesn't know which frames the stores have. Not built. |
| Charge nothing for a block that turns out to have the frame | The read has been made by then, and a second copy is a new item anyway. Not built. |
| Charge less if the block doesn't exist | A store can't tell without its disk. Not built. |
| **A route remembers the blocks that it has opened, and opens one again only if a tenth of its credit is left** | Chosen. The rate is the same, and only the order changes. All of 12 seeds have the 65 frames within 12 s. |
