# Stores under load

**The problem.** At 11,000 buses the five stores took 3.1 cores, against a target of 1.3. All their work had one priority, all sealed in the same second, and a small query queued behind exports and repair.

## Where the time went

The plan was to keep each parcel's bytes as they came, and to index frames by slot. Profiles pointed elsewhere, so that wasn't built. A store's own thread mostly waited for memory, since each frame goes to another block, and each window's blocks were freed and faulted in again.

| Change | What was measured |
|---|---|
| Live blocks lie on huge pages, which a later window reuses. Queries for second copies prefetch, and copy nothing until they can be answered. A store sleeps while it gathers parcels. | These went in together. At 3,000 buses, `memmove` fell from 5.5% of the stores' time to 1.5%, and searching a block from 3.8% to 1.5%. The first run was overloaded and the second wasn't, so their totals can't be compared. |
| The codec tries its six predictors side by side in floats, once for each column, and zstd looks for no match under 7 bytes | Encoding a frame went from 548 and 556 ns to 379 and 381, alternately on one core. A frame takes 56.75 bytes in place of 56.71. The longer match alone took zstd from 52 to 29 µs for a block of made-up symbols. |
| Estimates are no longer compressed a second time | From 20 µs to 6.4 for one of 2,743 bytes, which is stored in 2,835 bytes in place of 2,834 |
| `std::copy` in place of `std::ranges::copy` | GCC 12 made a loop over single bytes of the latter, which took about 0.15 cores at full size. Three of the four places had come with the first row. |

In the full-size storm the stores then took 1.6 cores, before the change to estimates. That includes the gain from the concentrators' fewer writes, and from a machine that was no longer saturated.
SHA-256 takes about 0.2 cores, for fingerprints and second copies, and the formats fix that. The huge pages keep two whole windows in memory, where a window and a third were before.

Making zstd skip ahead in its search gained only 3 µs a block more, and needs an experimental setting, so it was left out. Compiling the decoder for each predictor gained 5%.

## Background work

| Option | Verdict |
|---|---|
| Niceness 10, as before | It is no floor: beside a thread at −13, its weight is under 1%. |
| `SCHED_IDLE` alone | A thread can stand still for seconds while it holds the lock of the segments, of a worker's queue or of the allocator. Freeing all background code of locks wasn't practical. |
| Idle, but ranked with live work for 5 ms in every 100 | Built. It gives the floor, and a held lock is let go at the next such turn. A store's own thread and its log never take the segments' lock; sealing and reads do. |

The first two were argued, not measured. Repair and backfill stay at normal priority, which is below live work already, because beside any other program they would otherwise take twenty times as long to restore a copy. Repair's fetches follow the estimators' pressure instead.

With a store being rebuilt, four exports and 150 queries at once at 1,500 buses, the slowest query took 9.3 s while the gateway's query threads were in the background too, and 2.8 s after they were taken out. The target is 1 s. Both runs were on a crowded machine, and void as the stations were late.

## Two loops

- Starved stores gave up on a roll call and asked again, which lengthened the queue that had made the answer late. The known test began to pass by luck when threads were added, and 15 of 30 seeds still failed. None did once a request waited for those that had been given up.
- In an overload every frame is slow, and each store told all the others so ten times a second. That was 300 of their 633 messages in one simulated shortage. It now does so every 3 s, or at once for an older frame.

## Left open

A store on a full disk could show its unsealed windows from memory. But after a failed write, memory holds frames that are on no disk, and the others would count them as a third copy.
Likewise, a note that a stand-in's part added nothing stops being true if its frames are saved later and two disks then go back. Neither was built.

## Only threads with work are lifted

A store's seven background threads were each lifted and lowered ten times a second, asleep or not. That was a seventh of a small store's system calls, and with this release's other changes it passed the tests' budget of 46 a timestamp: 46.5 to 48.4, against 45.0 for release 0.5. A thread's state is now read first, and one that sleeps is left idle. A starved thread never sleeps, so the floor stays. The count fell to between 41.2 and 43.7. Lifting for twice as long and half as often would have saved nearly as much, but would delay live work for longer.
