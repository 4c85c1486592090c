# Damage on three stores left a window in doubt though no frame was lost

**Found by** the developers, who listed it as a known bug.

**Cause.** Three things. A damaged store didn't fetch a block that three others held, and counted on writing its damage off, which three damaged stores can't. Damage was told by window, so three stores with damage in three
different blocks blocked each other; with five shards, every store has parts that no other can give back. And an earlier generation of a block stayed damaged after the later one, which includes it, had come back.
My first guess was the last of these. The listed case was the first.

**Fix.** A store that can't write off fetches its own copy. Listings for repair name the damaged streams, and a write-off needs three sound witnesses only for those. A block that is back ends the damage to its earlier generations that was found after its own.

**Tests.** `Damage.ToThreeStoresLeavesNoDoubtIfNoFrameIsLost` and `Damage.ToEveryStoreLeavesNoDoubtIfItIsInDifferentBlocks`.

**What is left.** Three stores that each lose a version of one block that nobody else has may have been a frame's three. That stays in doubt, rightly.
