# Repair left two copies while another member had room

**Found by** the developers, who listed it as a known bug: after the loss of one of five stores, the others had to be under two thirds full.

**Cause.** Only a shard's first three working members copied. If the new third had no room, the last member stayed idle, however empty.

**Fix.** A store says in its standing that it lacks room for a shard, and the members behind it then keep copies too. The value is one that earlier releases read as "not whole", so it needs no gate.

**Test.** `SickStore.WithoutRoomForItsCopiesLeavesThemToTheNext`.

**What is left.** Stores fill up in the order in which they come to the shards, so copies that would fit could still be left out. That is [fixed since](copies-that-fit-left-out.md).
The last tenth of each store stays with live frames. Giving it to repair would trade a third copy of the past for all new frames.

**Cost.** None measured.
