# `forward` waited only 2 s, whatever its wait

Found by a model testing the connectors. With `--wait-ms 6000`, a link's stall of 2.6 s turned 78 frames into filler.

A station that had been silent for 2 s was no longer waited for. That span is now the wait, if the wait is longer. The cost is that a dead station holds such a stream up for its whole wait, once.

`ALongWaitOutlastsAStationsStall` fails without the fix.
