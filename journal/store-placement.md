# Stores beside the concentrators, or on their own machines

A store on a concentrator's machine needs no machine of its own, and we expected it to save traffic and time, as one of the three copies could stay local. Against that, a store compresses a window in bursts, and a concentrator must pass a timestamp's last frame on within a millisecond.

Both layouts ran for 22 s at 11,000 buses with lab links, on the machines of [docs/scale.md](../docs/scale.md). The stores stayed on the same five 4-core machines, and five of the 30 concentrators moved in with them.

| | Apart | [Beside](../experiments/stores-beside-concentrators) |
|---|---|---|
| Machines for both roles | 35 | 30 |
| Busy cores on them | 26.4 | 25.7 |
| Load of a store's machine, mean and most | 18%, 27% | 36%, 48% |
| Mbit/s into a store's machine | 306 | 325, its concentrator's 20 included |
| Acknowledgement: median, p99, ms | 55.8, 93.2 | 59.0, 95.5 |
| Frames that missed W | 0.46% | 0.58% |
| Age: median, p99, ms | 39.1, 46.7 | 38.2, 49.6 |
| Unusable timestamps of 1,305 | 4 | 6 |

The guess about traffic was wrong. Shards go by station number and not by region, so a store hears from every concentrator, and its neighbour is one in thirty. An acknowledgement waits for the slowest of three, which is never the local one.

The differences are about as large as those between two runs of one layout. So there is no gain but the machines, and one loss then takes both a path and a copy. We keep them apart where there are machines enough, as `init` does, and sharing is a fair choice where there aren't, given four cores.
