# Fewer writes to subscribers

## The problem

In the storm at 11,000 buses, 5.7 ms passed between a proposal and the last of 150 subscribers. A gateway read the deciding vote 1.3 ms after it had the proposal, because its thread was writing previews. Serving took 0.9 ms, and the subscribers 3.0.

A gateway made about three writes for each subscriber and timestamp: a preview, its confirmation, and a standby's word. Each costs its two ends about 30 µs, which is as much as a small record does.

## The limit

One write for each subscriber is 9,000 a second. The subscribers need 1.6 MB a timestamp, about 30 whole estimates to decode, and at 175 µs each that is 5 ms of processor time. The benchmark gives them five threads, so they can't take much under 1.5 ms. With two crossings and one round of writes, the limit is about 2.5 ms.

## A standby's word

| Option | Words, of every timestamp's | A frozen gateway costs |
|---|---|---|
| Every timestamp | 1 | The grace, 3 ms |
| Every third, with an option for protection tools | 1/3 | Up to 33 ms more, which breaks the aim of 10 ms for any one machine |
| **Every seventh, and every one after the client has asked** | About 1/5 | The grace, from the 98th percentile of the age |

The client asks when a record is later than 98% of the recent ones, and the standby then answers at once. So no subscriber has to choose, and the tail hardly moves, as the failover begins from an age that is already in it. The percentile moves by fixed steps. A decaying maximum would have slowed every failover for a second after each spike.

The first version also noted a lag of zero for each record that had no word, which shrank the grace. It now learns only from records that a standby would have spoken of.

## Previews

[Previews](previews.md) went to everyone who took findings or 64 buses, which was about 100 of the 150. They now go only to those who take half a cell or more, about 25. Those have most of the decoding, which is what a preview starts early. The gateway still decodes rows for the rest while it waits for the votes, and counts stations' verdicts only after it has sent.

## Figures

`bench/scale/gateways.py --buses 11000 --subscribers 150 --taking-everything 20 --scenario storm --init '--gateways 4'`, one run each on four cores of a busy machine. Those cores were nearly full, so the ages say little.

| | Before | Quiet standbys and fewer previews |
|---|---|---|
| The busiest gateway's writes a second | 8,621 | 4,553 |
| Its main thread, in cores | 0.30 | 0.21 |
| All gateways; all subscribers, in cores | 1.33; 2.0 | 1.25; 1.8 |
| The last subscriber's median, ms | 80 | 43 |

The two changes weren't run apart. By count, the standbys save 7,000 writes a second on all gateways, and the previews 4,500.

## The client's own cost

Of the subscribers' time, decoding buses took 31%, findings 16%, hashes and ciphers 11%, the kernel 11% and taps 4%.

| Change | By itself |
|---|---|
| Numbers move to their buses' places eight at a time | 25% fewer instructions in `decode_chunk`. A whole `decode_estimate` of the storm went from 800 and 742 µs to 744 and 669. |
| Findings are read with wide vectors | 25% fewer instructions in `decode_findings` |
| Taps are too, and need no division | 904 to 835 samples, which is within the noise |
| A name is copied at a fixed length, and a page is looked up once for its neighbours | 2,151 to 1,706 samples. Pages then grew eightfold, which wasn't measured. |
| The hash's method is fetched once; incidents walk only the silent stations' channels | Not measured alone. The second had been 5% of the gateways' time. |

Naming findings only when a program looks at them would have shortened the benchmark's age, and helped nobody who asks for findings.

## What stands in the way

The gateways still take 1.25 cores, where the target is 1.0. A third of that is events and incidents, which we didn't touch. Decoding is flat: no loop has over a fifth of it, and that one stores nine columns for each bus. Fewer columns would change what programs read. A correction still shares the gateway's thread with first versions.
