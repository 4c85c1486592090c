# Repair left two copies though three would have fitted

**Found by** the developers, who listed it as a known bug. It is what [the fix before](repair-ignores-room-elsewhere.md) left.

**How it showed.** With the fullest store at 75% and one of five lost, 124 of 2,400 frames stayed at two copies, while a store had room.

**Cause.** Only the two members that lack a block can take its third copy. Both had filled up with other shards' copies, and the store with room held the block already.

**Fix.** When every member of a shard has either finished or run out of room, those that ran out are crowded. Another store with room copies windows that a crowded one holds, of any shard that they share, and stores that
lack room stand last in the order by which surplus is given up. The order was never what kept drops safe: a store that is giving up a block is no witness for it. The Spin model now lets either store rely on any other.

**What failed.** The first draft remembered a store as crowded for 90 s, since its word came and went with each pass. A store that had been relieved then couldn't help the next, and the test took 150 s of simulated time. Now a pass no longer clears that word before it ends.

**Considered.** Giving repair the last tenth. It would pass the test, and stop new frames sooner.

**Tests.** `Repair.RestoresThreeCopiesWhileTheyFit`, and `Surplus.ThatMakesRoomNeverCostsAFrameACopy`.

**What is left.** Copies move one step: a store that is at its limit and needs nothing doesn't pass blocks on to make room for a third. Windows in which a stand-in has a part aren't moved.

**Cost.** A helper may take more than was needed, up to its own nine tenths.
