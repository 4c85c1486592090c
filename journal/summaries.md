# Summaries

**The problem.** `trend` and `completeness` read and verified every frame. A month of one signal came to 70 to 140 s by extrapolation, a day's completeness to 6 processor-hours, and a day of one bus would have read 200 GB.
The archive is a set that backfill, corrections and repair change at any time, and frames are judged only as they are read. So the hard part isn't adding up. It is knowing that a sum still holds.

**The decision.** One store of each shard summarises each window with the ordinary reader, and names the stores' holdings that it read. A reader uses the summary only if three stores that have caught up hold just that, or nothing. Any three include a holder of every saved frame.
Nothing has to be told when data changes, so no lost message can leave a stale summary in use. [docs/reference/archive.md](../docs/reference/archive.md#summaries) describes the result, and has the figures.

## Options

The first column's were argued and not built.

| Considered | Built instead | Why |
|---|---|---|
| Each store summarises its blocks as it seals them | One maker, and four copies | One pass over all frames already takes the whole allowance of 0.3 cores. After two outages, no one store may have all of a window. |
| Summaries as blocks in the segments, with repair for free | Files of their own | Blocks only grow, and go with their window. A month would also take 300,000 index reads. |
| A manifest for each page, on which the stores agree | An edition for each window, of which the greater wins; each store adds up the wider ones itself | Two makers could fork a manifest, and the loser might hold the only summary of deleted frames. Editions rank by the frames taken in, so they need no agreement. |
| Three copies | Five | It spares all rules for surplus copies. They came to 3.6% of the sealed bytes at full rate. |
| The maker as a state machine | The blocking reader on a thread that runs only inside a worker's job | Receipts, confirmations and doubts stay written once, and the seeded simulation still runs it. |
| Volts and amperes worked out at the query | The base is stored with each signal | A model can change a base within an interval. |
| `late` counted when the summary is made | The histogram of delays | The site's wait can change. |

A frame's verdict also depends on the model, the keys, and sightings up to 6.5 minutes before it and 2 minutes after. All three are among the prints. A new key counts only where a signature was refused, since otherwise adding one station could outdate the whole archive.

## What went wrong, and what each change gained

| Seen | Change | By itself |
|---|---|---|
| A simulated 70 s took 1.8 s of processor time, against 0.13 s before. Every seal on any store started a round for every family on all five. | A round when a window falls due, or when the maker says that it has made something; one waking for all replies | 0.9 s. That is still too much for 200 tests that aren't about summaries, so their rig starves this worker. The whole-cluster simulation runs it. |
| Messages between five stores rose by about 2 for each timestamp | Only the maker acts when a window falls due | 1.4 to 2.5 over eight seeds, with a median of 1.6. They are counted apart, so that they hide no rise in repair. |
| A sparse archive of 0.17 MB got 6 MB of labels | Empty windows are stored as spans | Not measured alone |
| A store compared its blocks while it was starting, and so found damage before it had heard of two new disks. The loss went unrecorded in 7 of 8 seeds. | It compares only once it has caught up | Not measured alone |
| In going through an old month, nearly half of two stores' time was spent on indexes, at normal priority | Indexes without the shard are passed over, the rest are read at idle priority, and a query may cause 256 such reads at most | Not measured alone |
| A month's trend took 220 ms over HTTP, and I expected the 593 files to be the cause. It was the search for the site's first live frame, which fetched 512 windows. | It looks at one window first | 111 ms for a signal, and 45 ms for a bus |

I had guessed that making summaries would cost 0.2 cores at 11,000 buses, from the old trend's time for one station. It cost 0.37 on a crowded machine.
No one step dominates: summing took 15% of it, and the frames' CRCs, which are made again by the block decoder and then checked, 7%.

## Retention by kind

Frames and estimates share a window's segments. Separate files would have meant a second repair and a second set of receipts. Instead a store writes the window again without the kind that goes first, and keeps its receipt. A lost record of that then gives "missing", never an empty answer that passes for whole.
It costs one more write of what stays.

Summaries have the frames' time unless they are given their own. Keeping them for ever by default would add 3.6% in every retention period to a site that had sized its disks, and would stop a demo's acknowledgements within minutes.

At first all deletion waited for the window's receipt. In one of 25 seeds of random faults, a store with an old disk then kept everything, as the others had deleted what it wanted to count with them. Now only the deletion of one kind waits for that.

An event protects a fixed 90 s, not its whole length, so that every store finds the same span whenever it looks. Only five stores have the logbook, and a large site's others have no link to them, so stores pass the spans on.

## A second look

| Seen | Cause | Change |
|---|---|---|
| After `roster regroup`, a bus's trend had 512 of 2,560 timestamps | A cell's summaries had one home, which moved to its group. The earlier ones were no longer served, repaired or awaited. | The windows before the move and those after are two families. The first keeps its home, and all the stores of such a site stay linked for it. |
| With groups, and summaries kept for longer, only the first group deleted anything | Stores wait to hear which spans events protect, and the links between groups dropped that message | Those links now carry it, and the messages about summaries. I found this by reading, while working on the row above. |
| Ten false losses, and frames that never went | A store came back with damage in a kind that the others had deleted | Receipts excuse such damage without asking for three copies of what is past its time. The loss shows until they have. |
| A store crashed on the 86th random input, once the fuzz target sent these messages | An empty set of windows "overlapped" any span from before 1970 | Fixed in the set. 6,000 random inputs then passed, without sanitizers. |

For the first row I also considered moving the old summaries to the new group. That needs no lasting links. But an older site usually regroups soon after its upgrade, before its old estimates have summaries, and only stores that reach every shard can make those.
The price is that a regrouped site keeps idle links between all its stores, as it had before.

**Cost.** The 0.37 cores above were all that the stores did in that run, their start and the receipts included. The threads that make summaries took 24.6 s for 119 s of archive, or 0.21 cores, and 0.50 in a live storm on a full machine.
The profile is flat: hashing the chains took 11%, summing 10% and CRCs 8%. CRCs now use carry-less multiplication, and sums go by column. I didn't get a quiet measurement of either by itself.
Afterwards, an hour of one signal of each of 100 stations reached pandas in 2.58, 3.18 and 2.71 s on 32 cores. It had taken 3.2 to 4.2 s on 11, so some of that gain may be the machine's.

A month of one signal still misses 100 ms on a busy machine, and wasn't timed on a quiet one. The first kind of query that the benchmark times is always slower than larger ones after it. I suspect that each of a gateway's query threads is then still making its own connections.

## Bans

A banned concentrator's remarks on a frame's time count for nothing, but summaries that were made before the ban went on leaving those frames out.

Bans could simply have joined the print of all that frames are judged by. One ban would then have made every summary again, and doubted for good all those whose frames are deleted. So each summary names the bans that it was made under, and says whether it used every frame. A new ban outdates only those that didn't, or that don't say. A lifted ban outdates those that name it. A summary whose frames are deleted stays as it is, and still counts the frames that it left out.

## Times of queries

`bench/archive/trends.py build FOLDER --shape SHAPE` generates an archive and times queries on it, with no live frames. The times below are in ms, and are the median and the worst of five.

**A day of all 3,200 stations** (`day`) was timed at commit `88a899d8`, on 32 quiet AMD EPYC cores with the archive in memory. Only one window in 64 has frames, which is enough to fill every summary of the widest kind.

| Over 24 hours | HTTP | Command |
|---|---|---|
| `completeness` of all stations | 441, 504 | 932, 977 |
| One channel, 600 points | 202, 247 | 520, 601 |
| One bus, 600 points | 111, 128 | 461, 497 |

**A month of two stations and 100 buses** was timed on three cores of a busy machine. That archive had every frame, where `month` writes one in 64. "Cold" means that the summaries weren't in the page cache.

| Over 30 days | HTTP, warm | HTTP, cold | Command, warm | Command, cold |
|---|---|---|---|---|
| One channel, 600 points | 111, 135 | 142, 169 | 146, 164 | 174, 194 |
| One channel, 6,000 points | 86, 116 | 232, 257 | 267, 295 | 365, 381 |
| One bus | 45, 46 | 82, 86 | 95, 130 | 129, 134 |
| `completeness` | 157, 208 | 285, 301 | 288, 316 | 382, 411 |

With the three cores shared with other work, one channel took 164 ms over HTTP, and up to 510 ms soon after the stores had started.

At 11,000 buses and the full rate (`dense`), summaries take 3.6 to 4.2% as much disk as the frames and estimates. The threads that make them took 0.21 cores in all on a generated archive, and 0.50 in a live storm on a full machine.
