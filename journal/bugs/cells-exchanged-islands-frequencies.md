# With two cells, the mainland got an island's frequency

Found by a model testing what subscribers get. One area lay in two cells, and a trip cut off most of the second. The joined record gave the first cell's buses the island's 60.10 Hz as `checked`, where they ran at 60.01. With a gap of 0.5 Hz they got it as `contested`.

Each cell left its own largest part unlisted, as "the rest of the area", and readers take all cells' rests for one island.

A cell that sees a shared area split, among its own buses or in its halo, now lists all its live buses, and gives its rest no value. I first meant to mend the two joiners, but they don't know the buses' areas. The estimator's way also works with the joiners as released. It is behind `Revision::v0_5`, so old records replay as they were, and still join wrongly.

While an area is split, such a cell's records carry four more bytes for each of its buses in that area.

`IslandFrequencies.StayWithTheirBusesWhereverTwoCellsDivideTheArea` cuts a chain at every place.

With three or more cells, two that see nothing of the split may lie on different islands, and they share one rest. That stayed `checked` while they differed by up to 0.1 Hz. Neither estimator can know of the split, so this part is in the joiners: where one cell sees a split, the rest is `contested` once the others differ by 0.02 Hz.
`IslandFrequencies.AreNotTrustedAcrossCellsThatSeeNothingOfTheSplit` and `test_cells_that_see_nothing_of_a_split_must_agree_closely` test that.

Those cells still share one value. A subscriber that leaves out the cell with the split, or has a released library, still allows 0.1 Hz.
