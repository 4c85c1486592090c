# An hour of the archive into pandas

**The problem.** Python parsed the CSV export: 10.8 million phasors took 151 s and 6.2 GB, where the binary export took 1.3 s. It couldn't read past estimates at all, and an hour of them at 11,000 buses is 9 GB.
The targets were an hour of 100 signals in 3 s and of 100 buses in 10 s, in twice the frame's memory.

## Decisions

| Considered, and not built | Built | Why |
|---|---|---|
| Read the binary export as it is | A new form, `format=tables` | The old one has flags in place of remarks, no power, and can only cut off an incomplete answer. Released programs read it, so it stays. |
| A row for each value | A row for each timestamp, in columns that are made once at full length | Times and names would take more memory than the values, and joining pieces doubles it. |
| The stores send only the chunks that hold the buses | They decode, and send the buses | 100 buses from all over the grid touch every chunk. |
| A reply of its own for picked buses | They travel as blocks with shorter items | Merging stores, retries, receipts and unknown spans then work unchanged. |
| Flows from voltages in Python | The gateway's own calculator, on the few findings that concern those branches | A flow needs the model of its time, estimated taps and bus splits, and its status needs the findings. |

## Measured

`bench/archive/data_frames.py`, on a generated hour in memory, with no live load, on a crowded machine. All 14 nodes and Python shared the cores. The hour repeats 60 different estimates.

| 216,000 timestamps | 11 cores, three runs, s | 3 cores, one run, s | Peak memory; frame, MB |
|---|---|---|---|
| 100 signals of a few stations | 1.06, 0.90, 0.88 | 4.1 | 185; 176 |
| One signal of each of 100 stations | 4.15, 3.53, 3.23 | 18.7 | 205; 196 |
| 100 neighbouring buses | 3.38, 3.32, 2.91 | 9.4 | 206; 197 |
| 100 buses from all over the grid | 6.81, 6.93, 6.52 | 21.6 | 206; 197 |
| Neighbouring buses, with their branches' flows | 7.85, 7.73, 8.53 | 24.5 | 578; 568 |

The second row misses its target. It restores and checks 21.6 million whole frames for one channel of each. Decoding only that channel's columns would cure it for unsigned stations, and wasn't tried.

The first version took 3.3 to 3.7 s for six minutes of scattered buses on three cores, and 1.3 to 2.0 s for neighbouring ones. Three changes brought those to 2.0 to 2.1 s and 0.8 to 1.1 s. They were timed only together; their shares of the profile before were:

| Change | Share of the part that it shortens |
|---|---|
| Decode sigmas and bounds only if they are asked for | 22% |
| Interleave an estimate's four planes with vector instructions | 6% |
| Keep a store's plan between requests | 5% |

## A wrong guess

The test first compared flows with JSON records of both cells together, and 2 statuses in a run differed. A joined record lets either cell's findings count against a current. A table goes by the flow's own cell, and equals that cell's record exactly.
