# With two cells, the mainland got an island's frequency

Found by a model testing what subscribers get. One area lay in two cells, and a trip cut off most of the second. The joined record gave the first cell's buses the island's 60.10 Hz as `checked`, where they ran at 60.01. With a gap of 0.5 Hz they got it as `contested`.

Each cell left its own largest part unlisted, as "the rest of the area", and readers take all cells' rests for one island.

A cell that sees a shared area split, among its own buses or in its halo, now lists all its live buses, and gives its rest no value. I first meant to mend the two joiners, but they don't know the buses' areas. The estimator's way also works with the joiners as released. It is behind `Revision::v0_5`, so old records replay as they were, and still join wrongly.

While an area is split, such a cell's records carry four more bytes for each of its buses in that area.

`IslandFrequencies.StayWithTheirBusesWhereverTwoCellsDivideTheArea` cuts a chain at every place.

Left open, from reading: with three or more cells, two that see nothing of the split may lie on different islands. They still share one rest, which is `contested` only if they differ by 0.1 Hz.
