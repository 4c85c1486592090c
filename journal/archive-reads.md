# Reading the archive quickly

## The problem

A binary export ran at 16.5 million values a second on 16 threads, against a goal of 40, and at 39.8 without signatures. A plot of a large
station's hour took 260 ms against 200, and only because it checked no signature: a lone forgery could show in it. And reading back a
ten-minute run would have meant 11.5 million signature checks. [docs/develop/stores.md](../docs/develop/stores.md) has the current figures.

## Signatures

A tenth of the frames are signed, at 50 µs a check. That is 5 µs for the average frame, and all the rest takes about 1.

| Option | |
|---|---|
| Check many signatures as one sum | Perhaps five times quicker, but libsodium doesn't offer it, and we won't write curve arithmetic. |
| Have stores check as they seal | A core for each copy, for ever, whether or not anyone reads. And readers would take the stores' word. |
| Trust a frame that an archived estimate used | An estimate doesn't say which frame it had. |
| **Each signature also covers a hash of the frame before** | Chosen. A reader checks a block's last signature, and hashes its way back. |

Only the last was built. It costs 16 bytes on a signed frame, 2.5% of the stored frames. The codec could leave links out and work them
out again, but then every reader would pay for that hash, plots included. The hash covers the configuration, or a concentrator could
store a genuine frame under swapped channel names. A gap costs one more signature check, so nothing rests on the chain being whole.

## Barriers

A scan decoded a whole window, 450 MB, and then worked through it in rounds, with every thread waiting for the slowest. Now one job
takes a block from stored bytes to output, and jobs finish in order. With both changes, one thread exports what 16 did.

## What we got wrong

- **Dropping the cache of indexes doubled a small plot's time**, from 72 to 159 ms, because each of 422 indexes was decoded whole.
  They are now searched as they are stored.
- **Giving way too much.** At 15 steps of niceness, an export on a machine with no idle time got less than one core, and ran at 17 million
  values a second. It is now 10 steps.
- **Listing an hour in growing parts**, so that stores list while the reader works, gained nothing that a noisy machine could show: 363 and
  444 ms against 326 and 310. It was dropped. The reader's time is spread thinly: 29% hashing the chain, 13% sums, and under 10% for each other step.
- **Timing on a crowded machine.** Three runs of nearly the same code gave 291, 384 and 335 ms for one plot. The benchmark now prints the
  reader's processor time too.

## Not done

A plot still decodes and verifies every frame, so its time depends on how many cores are free. Sums kept in each block would be a
hundred times less work. But they would have to be made again when a model's corrections or a key's life change, they can't be merged
where stores hold different versions, and a block is coarser than a plot's point.

## Which path's delay a read gives

Each store keeps the path and delay of the copy that it got first, and fingerprints leave both out. A read took each block from the holder that had been asked for least, so a frame's `delay_ms` depended on what else was exported.

| Option | Verdict |
|---|---|
| Keep both paths' labels, and let repair spread them | The second path would have to send and log every frame, where it now only asks. Not built. |
| Fetch from every holder, and give the least delay | It triples a read, and still changes while a store is away. Not built. |
| **Take a block's stores in an order that a hash of the block decides** | Chosen. Frames' blocks are many and small, so the load stays spread. Estimates have no such labels, and still go by load. |

While a store is away, a read can name the other path. The delay that it gives is then that path's true one.
