# Wide frames

## The problem

A real PMU sends three phases and three sequences of each channel. With such frames the storm skipped half of its timestamps at 11,000 buses ([the runs](pushing-the-limits.md)).

All figures here are from 1,100 buses and seed 70, on four threads of a shared Xeon at a load of 30 to 190. Each is one run of 26 s, so bytes can be trusted, and processor times only to about a fifth. **Nothing here was run at full size, and no age was measured.**

## The limit

A frame has about 500 bytes, and so one path carries 78 Mbit/s at this size. The model reads a channel as `VA + VB + VC`, which is 24 of its 48 bytes.

| Mbit/s at 1,100 buses, in calm | Due with whole frames | Measured before | Due with trimming | Measured after |
|---|---|---|---|---|
| Into estimators, with a tenth signed | 384 | 416 | 256 | 312 |
| Into estimators, from plain devices | 323 | 324 and 376 | 190 | 190 |
| Into stores | 255 | 255 | 255 | 255 |

An estimator's due is two paths times two readers. Each signed frame comes twice, as it is also the next one's predecessor, and the proposals add 29. A store's due is three copies and the estimates.

## Three things that we had got wrong

**Estimators didn't take in twice their due.** We had counted one path, where each reader needs both to catch a lying concentrator. With the predecessors and proposals, about 3,840 Mbit/s were due at full size, so the 5,446 that we saw were 1.4 times that. To find the rest we logged why each replica wanted each turn, in a storm at 1,100 buses. The five should want ten turns in all, and wanted 10.5 to 11. Standing in made up under 0.1 of that. The rest came from changes of the line: a replica asks for a new turn 120 ms ahead, keeps an old one for 500 ms, and was sent the last 300 ms of every turn that it took up. A cell that skips half of its timestamps should change its line far more often, but that wasn't traced at full size.

**A frame doesn't reach each store twice.** The later path [already only asks](writes-to-stores.md), and in calm the stores take in exactly their due. When they are late it sends too, and stand-ins get copies. That added up to 30% here, and 40% in the failed run.

**An estimator needs 24 of a channel's 48 bytes, and not 8**, unless the model names the device's own positive sequence. Then trimming leaves 8.

## What each change gains by itself

| Change | Before | After |
|---|---|---|
| Unsigned frames are trimmed: Mbit/s into estimators from plain devices | 324 | 190 |
| The same, with a tenth signed: calm; storm | 416; 431 | 312; 345 and 365 |
| The same: ms of the estimators' own threads; of the concentrators | 10,548; 9,890 | 8,920; 10,268 |
| Settled timestamps aren't resent: how far back a replica that takes up a turn is sent frames | 300 ms | Only those that it may still solve |
| Labels have a zstd block of their own: µs to count a block's frames, wide; narrow | 57; 17 | 11; 8 |
| Words move eight at a time: samples in gathering; in scattering | 1,478; 974 | 640 to 960; under 650 |
| The last two together, in the stores: ms of sealing; of summaries; of counting | 4,054; 1,610; 471 | 3,750; 1,409; 279 |
| Plain devices' frames wait in pages of 4 KB: the C library's share of a concentrator's time | 16.7% | 10.9% |
| The step detector prefetches: its share | 5.1% | 4.2% |

The storms at 1,100 buses had 42 and 49 unusable timestamps after the changes, and 12 before. The simulated stations themselves were later in those two runs, by 6 ms at p99 against 3.5. At 300 buses, where they were equally punctual, each program had one.

Blocks keep their format, and are 0.1% smaller. Narrow frames cause no request and aren't touched, which a test holds. A request for turns has 16 more bytes.

## How trimming was chosen

| Option | |
|---|---|
| The concentrator sends per-unit values | 16 bytes a channel in place of 24. But it would need the whole model, which it doesn't load, and every change of a correction factor would race with the frames. |
| A derived configuration with fewer phasors | A phasor's name depends on the other names, as in `LINE#2`. It would also use up one of the four configurations that a link remembers. |
| Trim for each replica as a batch is sent | The work is done twice or more, and ten seconds of whole frames stay in memory. |
| **Estimators say what they use, and each record says what it has kept** | Built. It costs a bit for each phasor and three bytes. No state is shared, so no race can give a wrong value. |

Two judgements look at more than the phasors in use. An input is idle only if all its phasors are zero, so a frame that would look idle once trimmed goes whole. Two copies are rivals if their checksums differ, so the record keeps the whole frame's.

## What failed

Zstd takes a fifth of sealing, and we guessed that its search for matches was the cost. Levels of -4 to -64 with Huffman coding forced on gained under a tenth of a wide block's encoding, made blocks up to 1% larger, and need an experimental parameter.

## What stands in the way

- **Signed frames go whole, and twice.** They are a tenth of the stations and a third of what estimators still take in. A signature over a hash of the used phasors and a hash of the rest would let them be trimmed, but it changes the stations' protocol.
- **Stores are hardly cheaper.** Sealing is 27% of their time at this size, and a wide block takes about 950 µs: 280 for prediction, 220 for SHA-256, and most of the rest for zstd and moving words. Sealing once in place of three times would save under a fifth, as the other two must still hash what they are given.
- **Stores decode a whole block to learn that a stand-in's part adds nothing**, which took 5 to 8% of their time on a busy machine.
- **A plain device still costs a concentrator about 1.6 times what the acknowledged link does.** The profile is flat: a quarter is the kernel's, and six handlers that are cold in the cache take a tenth.
- **A reader keeps each plain device's last 130 s of frames.** By our count that is 4 MB for a wide device, or over 600 MB for a concentrator with 160. No run here was long enough to reach it.

[The stores under three-phase frames](stores-at-full-width.md) has the runs at full size that followed, and the cause of the skips.
