# The acknowledged link: transport, paths and overload

Figures are from `build/age_bench --buses 1000 --seconds 5` (291 stations, 4 concentrators, so about the full size's load on
each) on a shared 32-core AMD EPYC guest with 27 to 32 cores busy. Three runs of each, in turn. Trust the ratios.

## Datagrams or TCP

Two paths at full size are 384,000 frames/s, and the concentrators have about 4 cores: 10 µs a frame. A prototype had put a TCP
receive alone at 8 to 10 µs, against 1.1 µs for `recvmmsg`. So the protocol was made to tolerate loss from the start, and both were built.

| Live frames and receipts | Concentrators, cores | Simulated stations, cores | Acknowledgement p99, ms |
|---|---|---|---|
| Sealed datagrams (the default) | 0.56, 0.64, 0.64 | 0.55, 0.61, 0.64 | 82, 83, 97 |
| The TLS stream (`--no-datagrams`) | 0.87, 1.06, 1.07 | 0.97, 0.99, 1.00 | 272, 264, 276 |

Datagrams cost the concentrators 0.6 of what the stream does. The stream's delays say little: the simulator's one thread was
saturated, and the benchmark voided those runs. The stream stays in the product, since resends and firewalled stations need it.

At 11,000 buses on [separate machines](../docs/scale.md), for 20 s each, the stations kept their schedule both ways:

| | Concentrators, cores | Frames that missed W | Unusable timestamps | Age: median, ms | Acknowledgement p99, ms |
|---|---|---|---|---|---|
| Datagrams | 3.8 | 0.46% | 0.3% | 39.1 | 93 |
| The stream | 6.8 | 4.0% | 10% | 43.2 | 110 |

The first version simply tried datagrams and fell back when they were lost. Behind a firewall every retry cost live frames, 40 in one
simulated minute. Now a probe must come back first.

## One path or two

| Paths | Concentrators, cores | Stores, Mbit/s in | Median age, ms | When a concentrator fails |
|---|---|---|---|---|
| 2 (the default) | 0.56, 0.64, 0.64 | 134 | 27.7, 29.1, 28.8 | No frame is late |
| 1 | 0.37, 0.45, 0.45 | 77 | 30.0, 28.5, 28.7 | Under a second of frames is late, and makes corrections |

The last column is from `tests/concentrator/failover_test.cpp`: killed, without power, frozen, or cut from stations, stores or
estimators. The second path costs half as much again and no age, and it is what exposes a lying concentrator.

At 11,000 buses on separate machines, for 20 s each:

| Paths | Concentrators, cores | Mbit/s into a replica; a store | Age: median, p99, ms | Acknowledgement p99, ms |
|---|---|---|---|---|
| 2 | 3.8 | 236; 306 | 39.1, 46.7 | 93 |
| [1](../experiments/one-path) | 2.6 | 199; 214 | 41.3, 50.6 | 85 |

With one path no second copy makes up for a slow first, so nearly every timestamp had a correction, against one in seven. That
took the replicas from 3.7 cores to 5.3, more than the concentrators saved.

The failover test found a hole with one path. A concentrator cut off from the estimators went on acknowledging for 1.25 s, so its stations let
go of frames that no estimator ever saw. Now estimators repeat their wanted slots as a heartbeat, and a lone path's last 120 frames
are repeated on the next.

## Overload fed itself

The first full-size run collapsed during start-up and never recovered, with traffic at two to four times the live rate. Four rules
that suit one station are wrong for a fleet:

| Was | Is |
|---|---|
| A frame unmentioned for 100 ms is lost. | Only once a later one has arrived, or after 2 s. |
| 250 ms of silence sends a station back to TCP, which costs more. | 2 s, by when the path has been replaced anyway. |
| Any bad path dials a spare, at several ms a handshake. | If both paths go bad together, the station waits a random time first. |
| Each concentrator takes 10,000 resent frames a second. | The credit halves when a save takes 150 ms or a wake-up is 15 ms late, and grows slowly. |

A restart drill then showed live frames leaving 86 ms late for 7 s: four concentrators' credit together saturated the one thread that played 291
stations. Cutting credit when most live frames are late still left a p99 of 82 ms. Giving resends only the thread's spare time left 10 to 35 ms and no extra
dark bus in one run, at the price of a slow backfill there, about 2,000 frames a second.

The first four were changed together, along with the other roles' costs, so no figure separates them.
