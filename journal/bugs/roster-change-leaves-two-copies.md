# A change of the roster left two copies, and an empty newcomer vouched for a read

**Found by** two models, testing the stores and the operator's tools. Two machines that were lost just after `roster remove` took 12% of the frames, with
the command and `export` at exit 0. After `roster add store` and two lost disks, `export --stations` lacked 7,000 frames at exit 0, some of them for good.

**Cause.** One change both moved the shards and revoked the store, so its copies stopped counting before anyone had taken them. And the rule "all five
answered" counted the empty newcomer, and didn't ask the store that had left. The members then caught up without it, and took its fuller block for a stand-in's part.

**Fix.** A shard remembers its latest handover. That follows from the changes that are stored already, so there is no new action or format, and old sites have it too.
Three members that have caught up still suffice: they are three of the former five, or include the newcomer. The other rule needs the former member's answer as well until the newcomer has caught up.
The newcomer doesn't catch up while its forerunner still takes writes. A version that a store outside the shard holds is never taken for a mere part, which repairs what 0.2 left.

`roster remove` now moves the shards, waits for three copies, and only then revokes. It estimates the room first. If a newcomer fills up all the same, its shards
go back, since a store that can't catch up would also block the `roster add` that makes room.

**Considered.** A new action for a sixth, joining member. `roster add` returns before the node has started, and nodes can't sign changes, so nobody would have ended that state.

**Tests.** tests/store/handover_test.cpp (all six fail without the fix), `Changes.AShardRemembersWhoLeftItUntilThatStoreIsRemoved`, and tests/cluster/test_copies.py, which reads the stores' disks.
Giving shards back in mid-copy has no test of the project's own.

**Cost.** A store is revoked later, by as long as the copying takes. While a shard's latest newcomer is catching up, after any start, and fewer than three members have caught up,
its former member must answer too, or be removed or replaced. A read of a few stations asks one more store.
