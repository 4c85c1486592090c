# From readings to a checked state

## The problem

In the running cluster at 11,000 buses, a replica with 3 solver threads took 6.3 ms from the last first copy to the statuses, and
2.7 of those came after both solves ([solving ahead](solving-ahead.md)). On 8 threads a checked timestamp took 1.5 to 2.5 times the
libraries' bare solve, and we wanted it no slower. The profile was flat, so a throwaway build recorded when each of some 50 steps began
and ended, in a lone process that swept 48 MB through the caches before each timestamp.

All times are from a shared 32-core guest at a load average of 30 to 100, where they vary twofold. Only the table of options compares
within one process. After each change, a digest of every state in 15 scenarios at 1,500 buses, with and without absent stations, equalled
that of the code before. The exception is the number of the solver's tasks, which orders its sums.

## What the trace showed, and what we did

| Seen | Change |
|---|---|
| A head start had to stop after the solves, as history changed its memory while it judged | The part that judges (`Watch`) works on a copy. The rest is written after the proposal: about 1 ms on one thread. |
| Witnesses and history waited for the signed solve, which ends last | They need it only to pick buses, and those are nearly the same each time. They run beside it, and the buses picked late are heard afterwards. |
| The signed solve waited 0.5 ms for its neighbour test | They run side by side while the test keeps finding nothing |
| Telling a current from an open line's took a sixth of the processor time, in reads from five tables | One table, and a channel's own reading is tested before its branch's others |
| The checks' arrays lay in small pages | They share huge pages. With the row above, 11.2 to 10.2 ms of processor time, in two processes on one core. |
| Under attack the buses were assessed twice at every timestamp, 2 ms each, as accusations kept changing | After a change, history goes first |
| Under attack the pockets (1.4 ms) and the groups of neighbours (0.7) were joined on one thread | The links are sifted on all threads: 0.9 and 0.4 |

With the signed solve started 0.9 ms earlier, as in the cluster, 3 threads now take 3.0 to 4.0 ms from the readings to the whole state.
At 82,000 buses 8 threads take 25 ms, against 38.

Every guess is of one kind: start on what held last time, compare afterwards, and repeat if it was wrong. We did not build
a history with an undo log, as every new rule would have needed its own. The copy costs about 0.2 ms after the proposal.

## Options

Median ms until the state is ready, over 150 or 200 timestamps, the variants taking turns. Each pair is from one run. Differences
under 3% are noise.

| Option | 8 threads, 5% absent | 3 threads, signed solve ahead | Kept |
|---|---|---|---|
| Witnesses and history beside the signed solve | 3.06 against 3.35 | 3.29 against 3.31 | yes |
| Weights on all threads | 3.06 against 3.20 | 3.29 against 3.53 | yes |
| Helpers look for work for 500 µs, not 60 | 3.06 against 3.41 | 3.29 against 3.33 | yes |
| 8 tasks in the solver's first stage, not 12 | 2.72 against 2.85 | 3.97 against 3.99 | yes |
| 24 tasks | 3.21 against 3.16 | 4.13 against 3.80 | no |
| Fetching each bus's estimate before its witnesses are heard | 2.77 against 2.85 | 3.93 against 3.99 | yes |
| [Observability beside the weights](../experiments/observability-beside-weights) | 3.20 against 3.06 | 3.13 against 3.29 | no |
| The search for lost flows beside the full solve | 3.19 against 3.16 | 3.87 against 3.99 | no |
| Prefetching the checks' streams | 2.80 against 2.85 | 3.85 against 3.99 | no |
| Prefetching their scattered reads | 2.85 against 2.85 | 4.09 against 3.99 | no |

**The wrong guess** was that a step takes an eighth as long on eight threads. Measuring the flows took 0.24 ms on one and 0.20 on eight,
and observability nearly doubled when it moved to another thread. We put that down to reads of what another core wrote last; the guest has no
counters to confirm it. Three threads are busy nearly throughout, so there only less work helps.

## What is still missed

**case9241pegase takes 1.6 times the libraries' bare solve.** That solve is a third quicker than on the other grids, as the grid fills in
less, while the checks go by rows. Its signed part also has buses that double precision can't resolve, so nine timestamps in ten pay for a
further attempt (0.4 ms), and the signed solve is the longest chain. Remembering those buses would make a result depend on earlier timestamps.

**With 300 stations forged, the p99.9 was 18.5 ms** over 3,000 timestamps, and 19.2 over 2,000 with real-time priority. To tell work
from interference, we ran the same 700 timestamps twice and kept each one's lesser time:

| Full solves | Timestamps | Median | Slowest |
|---|---|---|---|
| 1 | 432 | 6.0 | 11.8 |
| 2 | 219 | 7.8 | 12.0 |
| 3 | 45 | 9.8 | 12.2 |
| 4 | 4 | 11.5 | 13.1 |

A round costs 1.8 ms, and there are five at most, so the work should fit in a frame interval. On an idle machine it did: a p99.9 of 15.7 ms over 3,000 timestamps.

## Memory

One estimator for 82,000 buses took 727 MB, and a replica has up to three. At 11,000 buses a quarter of it was gaps and rounding in the
huge pages, and nearly a third of the rest depended on the model alone. Gaps are now used again and that part is shared, so three take 1,230 MB.
The solver's patterns and the weights' tables are still each estimator's own.
