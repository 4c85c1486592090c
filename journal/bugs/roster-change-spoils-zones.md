# Adding or removing a store put three of a shard's five in one zone

**Found by** a model testing the operator's tools. Losing that zone stopped acknowledgements, and after three such commands took 900 of 8,700 saved frames.

**Cause.** `shards_with` dropped the fifth store whatever its zone, and `shards_without` chose by load alone.

**Fix.** Both rank their choices first by what the loss of a zone would cost, and neither makes that worse than it must. A successor takes the rank of the store that leaves, so only it copies.
`roster mend` spreads shards that an earlier release, or `roster replace --zone`, has crowded, and `doctor` names it. The commands print the warnings that `init` does.

Keeping the spread can take a store out of a shard whose copies it keeps. So a store now gives up the blocks of a shard that it has handed over; before, it kept them for ever.

**Tests.** `Rebalance.StoresJoinAndLeaveWithoutMakingAZoneIndispensable`, `Rebalance.ShardsThatCrowdAZoneAreSpreadAgain` and `Handover.AStoreThatStaysInTheSiteGivesUpWhatItHandedOver`. All fail without the fix.

**Cost.** Load is a little less even where zones leave no choice.
