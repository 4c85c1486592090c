# Past runs at scale

These figures were the manual's until [later runs](../docs/scale.md) replaced them. That page gives the method, and [the continental journal](continental.md) the questions and the causes. Ages are in ms.

## Release 0.6, before requests by the slot

These are storms, at `91e6f091` but for the third, which was at `2c0c9838`. The machines' hosts took 5 to 15% of their cores, so the floors are higher than in the earlier releases' runs further down.

| Buses | 11,000 | 11,000 | 30,000 | 30,000 | 82,000, gateways only |
|---|---|---|---|---|---|
| Machines; subscribers | 41; 150 | 41; 150 | 92; 365 | 129; 365 | 98; 1,000 |
| Machines killed | None | A gateway's | One of each role | One of each role | A gateway's |
| Timestamps | 1,800 | 2,700 | 3,600 | 3,600 | 3,600 |
| Skipped for any subscriber | 0 | 0 | **2,266** | **171** | **3,594** |
| The most that one subscriber missed | 0 | 0 | **1,503** | **30** | **3,450** |
| Floor: median, p99.9 | 44, 91 | 44, 91 | 65, 190 | 58, 143 | Not run |
| Age at the last subscriber, where none was skipped | **88, 234** | **64, 167** | **227, 423** | **154, 574** | See below |
| Unusable: as sent; as arrived | 20; 1 to 9 | 311; 7 to 142 | 829; 112 to 153 | 2,647; 650 to 1,125 | |
| Acknowledgement, p99 | 100 | 109 | 1,045 | 497 | |
| Acknowledged frames, in millions, all found in the archive | 5.5 | 8.2 | 29.7 | 29.8 | |
| Cores of all nodes; of the gateways | 18.3; 2.3 | 17.3; 2.3 | 74; 8.4 | 74; 9.0 | Gateways: 20.5 |

At 30,000 buses, late timestamps made the estimators take in up to twice their usual bytes. On 92 machines that filled the concentrators' links, and two shorter runs there skipped 73% of their timestamps. Release 0.5 also skipped on those machines. [The journal](continental.md#what-those-runs-showed) has those runs, and where the time goes at 11,000 buses.

At 82,000 buses, recorded decisions stood in for the stations and the solving, and subscribers took [stripes](../docs/reference/records.md#gateways-of-a-group) from 40 gateways. On 25 of the 27 subscribers' machines, 25 to 225 timestamps were skipped, and the last subscriber's median age was 56 to 150 ms. On the other two a subscriber's thread was nearly full, and it skipped almost everything. Give a subscriber of all 82,000 buses a core of its own.

With no buses to show, `watch` printed its first estimate within 0.35 s at 30,000 and 82,000 buses. `status` took 0.75 to 1.3 s for about 160 running nodes.

## 11,000 buses

These runs are of an earlier release. The site had 3,200 stations, 150 subscribers and default settings but for W. Each run took 60 s at `9fcd1306`, and each storm killed one estimator's machine. No timestamp was skipped.

| | Calm | Storm | Storm | Target: calm; storm |
|---|---|---|---|---|
| Machines; those that played stations | 62; 20 | 62; 20 | 992; 950 | |
| Floor: median, p99.9 | 32, 49 | 32, 49 | 30, 230 | |
| Age at the last subscriber, usable or not: median, p99.9 | **45, 90** | **50, 121** | **51, 85** | 34, 40; p99.9 of 50 |
| Unusable of 3,600: as sent; as arrived | 2; 0 | **9; 6** | **65**; not probed | |
| Acknowledgement, p99 | 90 | 87 | 90 | 100 |
| Cores of all nodes | **13.2** | **16.4** | **15.2** | 8.5; 11 |

With 950 separate clocks and links, the median age is the same. The clocks were up to 2.5 ms off, and all but one of the 65 estimates are usable if frames are allowed 5 ms on their way.
On the 62 machines the floor is the median of three, and one stations' machine's clock was 7 to 12 ms fast, so its frames were early.

## Sites of several cells

These runs are of earlier releases, without stripes. The sites had `hop_ms = 7`, and their stations shared packets. Each storm killed one machine of each role at once. Each entry gives calm first, and then the storm.

| Buses; [cells](../docs/operate/cells.md) | 14,550; 3 | 30,000; 6 | 82,000; 17 | Target at 82,000 |
|---|---|---|---|---|
| Machines; subscribers | 51; 177 | 101; 365 | 283; 1,000 | |
| Commit | `5ef33334` | `57810a81` | `3980f54c` | |
| Timestamps | 1,800; 3,600 | 2,700; 3,600 | 7,200; 7,200 | |
| Skipped for a subscriber of one cell | 0; 0 | 0; 0 | 0; 0 | 0 |
| Skipped for any subscriber | 0; 0 | 0; 0 | **376; 4,688** | 0 |
| Floor for one cell: median, p99.9 | 34, 60 | 44, 233 | 42, 77 | |
| Age at the last subscriber of one cell | 51, 81; 67, 190 | 67, 153; 95, 210 | **63, 142; 79, 214** | 57, 92 |
| Floor for all subscribers | 34, 65 | 60, 233 | 47, 249 | |
| Age at the last of all, where none was skipped | 52, 82; 69, 190 | 76, 171; 110, 221 | **135, 295; 275, 2,519** | 62, 264 |
| Unusable as sent, % | 15; 24 | 59; 21 | **4.2; 5.3** | |
| Unusable as arrived, % | Up to 5.2; up to 5.1 | 0.3 to 24; 0.3 to 5.1 | 0 to 0.3; 0 to 0.4 | |
| Acknowledgement, p99 | 182; 394 | 212; 429 | 193; 180 | 500 |
| Cores of all nodes | 24; 32 | 55; 70 | **153; 181** | 90; 120 |
| From a cold start to a usable estimate everywhere, s | 11; 14 | 20; 22 | 36; 28 | 60 |

Ages count estimates whether they were usable or not, and their targets are the floor plus 15 ms. The unusable shares are of the timestamps that reached everybody, less 339 calm ones at 82,000 buses that weren't graded. At the two smaller sizes the simulators had too few cores, which probably raised those shares.

At 82,000 buses, each gateway of the whole grid took in 333 to 503 Mbit/s and sent up to 658, on machines that were planned for 300. The busiest one's thread used 0.86 of a core.

## Losing one of three zones

The site had 30,000 buses on 101 machines. Its zones were 12, 20 and 30 ms apart, and stations and subscribers were near to all three. The middle zone's nodes were frozen for 20 s of a 60-s run, and then restarted.

| Commit; threads of each simulator | `57810a81`; 2 | `8cdcd4f6`; 2 | `b150228a`; 5 | Target |
|---|---|---|---|---|
| The most timestamps that one subscriber missed | 74 on average | 261 | **131** | 15 |
| Skipped for any subscriber, of 3,600 | 739 | 325 | 149 | |
| Median age at the last subscriber; the floor's | 164; 119 | 147; 114 | 142; 116 | |
| Acknowledgement, p99 | 1,137 | 1,107 | 687 | |

Nearly all the last run's skips came within 2 s of the loss or of the return.

## Slices of 82,000 buses on one machine

```sh
bench/scale/slices.py build/meridian /dev/shm/slices idle     # or cells, ingest or cold
```

This makes a trial site of 17 cells, and runs as much of it as one machine holds. Each row is one run on 32 cores, at `0a27aef3` unless it says otherwise.

| Slice | Runs | Result | Target |
|---|---|---|---|
| `idle` | All 435 nodes, with no stations | They took **9.5 cores**, and lost no link. | 8 cores |
| `cells` | Three whole cells, with their halos' concentrators and stores | They took 20.5 cores. From 43 s after the start, **1,052 of 1,175** estimates were full. | All, from 60 s |
| `ingest`, `cold` | Six cells' stations, concentrators and stores; or everything, at a low `--rate` | Not measured. The simulator needs about 33,000 and 48,000 open files. | |
| `bench/scale/gateways.py --init '--gateways 22'`, at `6298ca85` | 22 gateways and 500 subscribers, on recorded decisions | None of 1,200 timestamps was skipped. A group's gateway took 0.25 of a core, and one of the whole grid **0.84**. A run with relays, on a stalled host, skipped all. | Half a core |

One concentrator has taken 96,000 frames/s at 0.68 of a core, and fell behind at 113,000 (`bench/concentrator/capacity.py --buses 5500`, and `6500`). That hasn't been measured with today's code.

## Their options

The plan has changed since, so these give other numbers of machines today.

| Site | Their options |
|---|---|
| Release 0.6, 11,000 buses | `--buses 11000 --feed-room 1.5 --packets-s 40000 --mbit-s 250` |
| Release 0.6, 30,000 buses | `--buses 30000 --init '--set hop_ms=7'`, with `--feed-room 1.2` for 92 machines or `--mbit-s 200` for 129 |
| 11,000 buses | `--buses 11000 --feed-room 1.5 --packets-s 40000 --station-machines 20`, or `950` |
| Three cells | `--buses 14550 --cells 3 --feed-room 2 --init '--set hop_ms=7'` |
| 30,000 buses | `--buses 30000 --feed-room 1.7 --init '--set hop_ms=7'`, or `hop_ms=35` with `--zones 3` |
