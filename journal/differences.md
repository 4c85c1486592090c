# Estimates as differences, and what a subscriber costs

## The problem

On separate machines the subscribers' tail [was bytes](continental.md#where-the-time-goes-at-11000-buses). At 82,000 buses a whole feed also took 0.5 to 0.7 of its subscriber's core, and its gateways called such a reader's link too narrow. [Stripes](stripes.md) that shared a narrow link brought almost nothing.

## Options for fewer bytes

Only the last was built. The others were left for these reasons, and have no figures of their own.

| Option | Why not, or why |
|---|---|
| A key every 30 timestamps, which [the entropy](compact-estimates.md) put at 1.7 bytes a bus | Each key is a whole record, so the slowest percent gains nothing. A subscriber that joins or fails over must also fetch one. |
| A checksum over the numbers, in place of making the bytes again | It would save a subscriber about a fifth of its time, by the profile. But nobody would check the digest, and relays need the bytes. |
| **The last record that was sent on the same link** | Chosen. The base is always something that this link has carried under this plan. So skips, failovers, corrections and new cuts need no rule: a link with no base gets a plain piece. |

A gateway codes each section once against each base, and allows four bases for an estimate. All who take every timestamp share one. A correction is coded against its own first version. The coding works on a section's whole numbers, so the exact bytes come back and the digest is checked as before.

## What it costs

`subscriber_bench` plays 12 consecutive timestamps back and forth. The machine was crowded, and the times of one program differed by half from run to run. These are medians of single runs.

| | Bytes a bus: plain; differences | A gateway, µs | A subscriber, µs |
|---|---|---|---|
| 11,000 buses, calm | 4.15; 1.45 | 49; 292 | 229; 325 |
| 11,000 buses, storm | 4.22; 1.61 | 77; 324 | 249; 314 |
| 82,000 buses, storm, all cells on one gateway | 4.36; 1.69 | 462; 4,738 | See below |

In the whole storm at 11,000 buses on one quiet machine, for 12 s with seed 11, one run each:

| | Plain | Differences |
|---|---|---|
| Usable state age, ms: median; p99.9 | 33.5; 45.7 | 36.6; 51.4 |
| Cores: gateways; subscribers | 1.24; 0.94 | 1.43; 1.28 |
| Mbit/s out of the gateways | 864 | 515 |

The run with differences came first, and its concentrators and estimators also took 5% more, so some of the gap is noise. It is a loss on loopback all the same. At 300 Mbit/s a whole record of 11,000 buses would cross 0.8 ms sooner, and twenty of them would leave one gateway 15 ms sooner. So the library asks for differences only from another machine. **That gain is calculated, and these runs don't show it.** On a network of 10 Gbit/s the default is probably a small loss.

## The subscriber's own thread

We expected findings to be the main cost. A profile at 24,000 buses in the storm gave them about a tenth of the program's own code. Decoding buses took 41%, and joining them 13%.

Another 8% went on ordering the rows, which should happen once for a model. The joiner knew a cell's buses by the address of its link's plan. So after every race between two gateways, and before and after every skipped cell, it sorted all buses and built a hash table of them again. That is work for a subscriber that is already late. It now knows them by content, merges them in runs, and builds the table only if somebody asks for a bus's frequency.

| Change | By itself, at 82,000 buses |
|---|---|
| Join in runs, with a call for each run and column | Nothing: 3.06 ms against 2.97. The generated cells interleave in short runs. |
| Copy 16 rows at a time, whatever the run's length | From about 20% of the profile with differences to about 12% |
| Write Golomb codes four at a time, after a pass that is vectorised | Making the bytes again fell from 24% of that profile to 17%. Estimators use the same writer, which wasn't timed. |
| Name findings group by group, with no list in between | Not timed alone |

Three alternating runs took 2.6, 3.1 and 1.9 ms for a record before, 1.7, 2.8 and 2.9 ms after, and 2.6, 4.2 and 2.4 ms with differences. **So a steady feed is not measurably cheaper, and with differences it is dearer.** The machine counts no instructions. What is left is spread over the sums along the trees, the scattering of rows, and about 6 MB that each record passes through. Stripes still aren't decoded side by side.

## Stripes on a narrow link

Each gateway admitted whatever fitted at that moment, so they chose different timestamps. A stripe that fell behind first also yielded all its room to the others. Now all gateways rank timestamps by the golden ratio, and admit those below a limit of their own, so the sets are nested. A subscriber tells its other stripes when one is being shed. They then watch their queues, and shed nothing if they have none.

The share of timestamps that came whole and in time, in a seeded model of two to six stripes in one queue:

| The link's share of the need | 0.25 | 0.5 | 0.75 |
|---|---|---|---|
| Each by itself | 0 | 0 to 0.21 | 0.04 to 0.55 |
| Ranks, with the limit lowered by each stripe's measured rate | 0.06 to 0.17 | 0.24 to 0.47 | 0.54 to 0.72 |
| Ranks, with the limit lowered by the time spent in the queue | 0.20 to 0.22 | 0.42 to 0.46 | 0.64 to 0.69 |

Rates differ between stripes and swing, while the wait is the same for all. The model has no lost packets, handshakes or plans, and **real links do much worse**. With `bench/scale/gateways.py --link-mbit 4`, three stripes of 6,000 buses at 30 frames/s had about two thirds of their need. Of 900 timestamps from the moment of narrowing, 245 came whole, where 53 had before. Each is one run on a crowded machine. With 1,200 buses on 1.2 Mbit/s and a queue of 15 KB, only 11 came, and no skip named the link. The subscriber asked its standbys about 40 times in each run. We suspect those second copies and lost packets, and haven't traced it.

A slow reader is told from a narrow link by its machine's window: only a program that doesn't read closes it.

## Status

`status` now spreads its handshakes over a thread for each 24 nodes, up to the machine's cores. That hasn't been timed, and its work still grows with the site.

## A slow reader reads in bursts

The test of a slow reader failed in about half of its runs. We first blamed a slow start, and then too short a wait, but after 45 s one run still had no skip. Such a reader empties its socket about once a second. A look at the link that found nothing delivered set the count of late looks back to nought, so shedding began only by luck. When it did, the window had just opened, and the link was called narrow. A look now lasts until something has arrived, and the window is sampled while the link is behind. That left one run in six with both reasons. We took that for the verdict lapsing after 5 s of shedding, which keeps the window open, so it now stands while shedding lasts.
