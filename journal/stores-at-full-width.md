# The stores under three-phase frames

## The problem

With [wide frames](wide-frames.md), the storm at 11,000 buses skipped a third of its timestamps, and acknowledgements took up to 20 s. We had blamed the stores' processors or their shared disk. It was neither.

Each full-size figure here is one run of 20 s, with seed 11 unless it says otherwise, on a 32-core AMD EPYC virtual machine. Every run was profiled for one window, and all but the first were also asked for their status every 2 s, which costs about 0.2 cores. The later runs also have other changes of the same day, to the estimators and their feeds.

## The profile and the limit

| Cores, with files in memory | f598d3ca | Of that, clearing new pages | After the first step |
|---|---|---|---|
| Concentrators | 7.3 | 0.9 | 6.4 |
| Stores: their own threads | 2.8 | 0.7 | 1.9 |
| Stores: sealing | 1.8 | 0.5 | 1.1 |
| Stores: repair and backfill | 1.4 | 0.7 | 0.8 |
| Stores: logs | 0.5 | 0.3 | 0.2 |
| Stores: summaries, which get only idle cores | 0.2 | | 0.5 |
| Estimators | 5.4 | 0.1 | 7.3 |
| Simulated stations | 6.9 | 0.2 | 5.6 |
| Idle | 1.4 | | 3.5 |

Three copies are about 2,500 Mbit/s. So each of five stores logs some 55 MB/s and seals half of that, and the shared disk gets 400 MB/s. Five writers that synced every 1 or 4 MB got 1,600 to 2,400 MB/s from it. The work that the formats fix is about 1.5 cores: TLS, SHA-256 for queries and fingerprints, two copies of each frame, and the codec.

A window is then 470 MB in each store, and is sealed 4 to 6 s after its end. So a store that is on time holds up to 900 MB. **It refused writes at 640 MB**, a limit that was chosen for windows of 150. By that count every store refused in every window. Its frames went to stand-ins, which filled in their turn, and all came again as backfill and repair. The stores took in 4,546 Mbit/s.

## What changed

| Three-phase storm | Files | Skipped; unusable, of 1,200 | Acknowledgement: median; p99; worst, ms | Usable age: median; p99, ms | Cores: concentrators; stores | Mbit/s into stores |
|---|---|---|---|---|---|---|
| f598d3ca, void as the stations were late | Memory | 333; 41 | 1,520; 13,020; 27,848 | 218; infinite | 6.3; 7.0 | 4,546 |
| First step | Memory | 0; 1 | 64; 155; 297 | 43; 70 | 6.0; 5.1 | 3,076 |
| First step | Disk | 0; 14 | 210; 2,900; 4,964 | 45; infinite | 6.3; 5.0 | 3,346 |
| Second step | Disk | 0; 1 | 69; 164; 449 | 48; 178 | 6.1; 4.8 | 2,928 |
| With the third step, below, and seed 12 | Disk | **72; 26** | 170; 3,060; 4,447 | 168; infinite | 6.7; 4.7 | 3,637 |

**So this storm can still skip.** In the last run the simulated stations took 7.7 cores in place of 6.0, under one core was idle, sealing fell behind, and a store grew to 3.7 GB. We suspect a slower host, but didn't separate that from the seed or the third step.

There was no room for a full-size run of each change, so only those to the writer were measured one by one.

**The first step** has the second query, below, and these:

- Live windows may take three times the largest of them, if that is over 640 MB. So the limit means that sealing is a window behind, whatever the frames' size.
- Blocks of over 256 KB had missed the memory that windows reuse, and were faulted in anew each time. That was every frame over 512 bytes. The limit is now 2 MB.
- A stand-in's first frame had taken a whole block's room on huge pages. A block that begins within its window now gets that only after 32 frames.

On the disk, sealing then took longer than a window, and the stores grew to 1,650 MB. The disk had time to spare, but a segment was synced 60 times, with no encoding meanwhile. We suppose that each sync waited for the kernel's own threads on the full machine. Each growth also held up the store's own thread, as a window's first frames touch all of its memory at once.

**The second step** writes each 4 MB back while the next is encoded, and syncs once. A worker clears the next window's memory 2 s ahead, if none is spare by then. The price is that a store keeps a third window's memory once it has needed one. And under strain a parcel gets at most one stand-in for mere slowness.

## Lateness must not add bytes

The later path only asks for frames. When stores were late, its query often came before the other path's frames, so it sent them all as well. `tests/store/lateness_test.cpp` measures the bytes for each one that is due, which are 1.09 in calm. These are means of six seeds.

| All stores have | Slow disks | Queues | Stalls | Too narrow a link |
|---|---|---|---|---|
| Before | 1.54 | 1.32 | 1.20 | 2.04 |
| Writers that gather for 200 ms all take the same moments | 1.31 | 1.25 | 1.20 | 1.90 |
| Instead, a second query under strain | 1.39 | 1.28 | 1.20 | 1.93 |
| The same moments, and a second query after any late answer | 1.19 | 1.11 | 1.18 | 1.91 |
| And under strain, the later path only asks stand-ins too | 1.18 | 1.10 | 1.15 | 1.87 |
| **As built:** the second query waits for the next write, and a store first reads what had come | 1.16 | 1.10 | 1.18 | 1.97 |

With slow disks, an acknowledgement's p99 went from 840 to 768 ms.

Two more rules were tried and left out. Letting one store decide which path is the later gained nothing. Holding the second query back for as long as the first had taken brought narrow links to 1.57, but with queues it took the p99 from 324 to 499 ms.

**A store's narrow link still doubles its load.** Only the sending path has a queue then, so the asking path gets prompt answers, and can't tell this from a slow concentrator, which it must replace at once. The store could tell, as all its senders would be late together. That wasn't built.

## The ordinary storm

| Files in memory | Acknowledgement: median; p99, ms | Usable age: median; p99.9, ms | Cores: concentrators; stores; estimators | A store's MB |
|---|---|---|---|---|
| f598d3ca | 51; 80 | 33; 42 | 3.85; 1.50; 5.4 | 583 |
| Second step | 52; 124 | 33; 52 | 3.90; 1.47; 5.5 | 585 |
| Third step, on a host that slowed every process by about a quarter | 59; 87 | 41; 67 | 4.96; 1.81; 7.4 | 468 |

**It is no cheaper than before.** Its stores never refused, and their time goes to cache misses, spread over many functions.

In the second run the stores grew by 230 MB while they were measured. We took that for stand-ins whose few frames came at a window's start, and so still got whole blocks. **The third step** gives a block its room at once only if its station filled the last one. A query also no longer touches each station's route, which took that look-up from 3.9% of the stores' time to 2.0%. One run each can't show whether the second run's slower acknowledgements were chance. So the third step is not in the product, and is kept in [an experiment](../experiments/room-by-last-block/README.md).

## System calls

A small store made about 45 calls for each timestamp, against a budget of 46. A worker's condition variable cost a third call for each job, so it is now a semaphore. Each background thread's state was read ten times a second, and now is only while its worker has a job. The test then counted 36.

## What stands in the way

- Repair still takes 0.8 cores of the wide storm, nearly all to decode blocks. We guessed that second stand-ins were the cause, since two parts of one block must be compared with the whole. Limiting them under strain left the figure as it was, so the cause isn't known.
- Sealing has only ordinary priority, so on a full machine it falls behind, and the new memory that this takes costs more time.
- The wide storm leaves at most three cores idle, and 1% of its acknowledgements take over 150 ms, against a target of 100.
- The concentrators' profile is flat. Over a third is the kernel's, a sixth is ciphers and hashes, and no function of ours has over 2.5%.
- Three stores still seal the same window, for 1.1 cores, and summaries read the segments back.
