# The archive's layout

## The problem

A store takes 115,000 new frames a second and as many duplicates, in order of time. People read them by station. Backfill
comes days late and must be deduplicated exactly, and stores must find their differences without listing frames.
[docs/develop/stores.md](../docs/develop/stores.md) has the current figures.

## One unit for everything

A block is one station's frames in 512 slots, with their configurations. It is what a store deduplicates against, compresses,
checksums, compares, copies and serves. No index has an entry for a frame, so the overhead is 40 bytes for 512 frames.
Every change is a union, so sealing, backfill, recovery and repair can run in any order, or twice.

The other layouts were ruled out on paper, and not built:

- A key-value store with a key for each frame: the key would be a fifth of the frame, and frames couldn't be compressed against
  their neighbours in time.
- One file for each window, rewritten on change: one station's backfill of an hour would rewrite 30 GB.
- Configurations in a table of their own: a second thing to replicate, repair and expire, to save about 1%.
- A sum of fast hashes as the fingerprint: a concentrator chooses content, and could make a block that lacks a genuine frame look
  like one that has it.

## Compression

`archive_bench queries` tries these on the same simulated frames, in bytes for each frame of 117.9:

| zstd 3 | zstd 19 | Byte columns, then zstd 3 | Prediction, then zstd 1 | Noise and signatures alone |
|---|---|---|---|---|
| 99.2 | 97.5 | 75.3 | 63.3 | 58.5 |

We aimed at half of zstd's result, 49.6, and the last column shows that it can't be had. It is the Gaussian entropy of each
series' noise, estimated from fourth differences, plus 64 bytes for each signature. Since that rested on one estimator, we later
worked it out from the channels' stated sigmas too, and got the same to a tenth of a byte. Prediction runs at 126 MB/s and decodes at
274 MB/s, which is quick enough to compress every block as it is sealed. So there is no second, cold format. Chained signatures
([archive-reads.md](archive-reads.md)) have since added about 2 bytes to each figure but the last.

## Catch-up without five copies

The plain rule, "copy all that three peers have", would turn three copies into five at the first rolling restart. So a store
skips a block that three others hold. We doubted that this was safe while those others restart in turn, and
`models/catch_up.pml` says that it is. Skipping on two holders fails, as do five other weakenings. Two passes both spread over time were too many
states to finish.

## What we got wrong

- **Stand-ins fed an overload.** At first any store that was 40 ms late got a stand-in for a second. When the machine was saturated
  all were late, every frame went to all five, and the stores took 7 cores. Now a store is slow only if most others aren't.
- **The cost was in waking and in cache misses**, not in compression, which was 6% of the first profile. Writers now tick together,
  log files are written over, and look-ups are flat: 3.1 cores at full size. Prefetching then seemed to do nothing, because GCC had
  dropped a call that only prefetched. With it inlined, 2.2. These were single runs on a crowded machine.
- **An allowance for each station was both too tight and too loose.** It refused an honest device with many unmodelled channels,
  and let one concentrator's 320 stations add 50 MB/s. The concentrator now has one too.
- **Two planted bugs passed the first tests**: answering after two copies, and answering a duplicate before its sync. Repair
  covered for both. One test now holds the third sync back.

## Memory

A full-size store grew from 266 to 416 MB in ten minutes. We guessed that the first figure was only taken before the second window
had filled, and at 2,000 buses memory was indeed level at 93 MB after 17 s. But on a crowded machine a full-size store went from 544
to 648 MB, while it never had more than 280 MB of blocks. The next window's blocks are reserved among the last one's, so the heap
never shrinks, and each burst raises it for good.

- `malloc_trim` after each sealing took 47 to 72 ms in a small program with the same blocks. It holds the heap's lock, and a store
  gets a stand-in after 45 ms.
- So a sealed window is freed and trimmed an eighth at a time, every 100 ms. The price is that pages are faulted in again: in that
  program, about 2% of a core.
- An arena of huge pages for each window would avoid both, but would make its whole reserve resident at once. Not built.

Two things also grew with the archive: a cache of an hour's indexes, up to 60 MB, and an entry for every window, some 4 MB a day. The
first is now 16 indexes, and the second is paged out. Its files need no care, because the segments' names say the same.
