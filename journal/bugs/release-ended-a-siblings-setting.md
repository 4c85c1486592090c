# A released switch or tap ended that of the circuit beside it

**Found by** a model testing the core.

**How it showed.** Of two parallel circuits, the second was switched open, and the first was switched and released. A model dropped the first and appended its successor. It was Saved, and the second circuit was back in service.
Taps did the same, by the very steps that a refusal asks for.

**Cause.** A setting whose circuit is in doubt went to the row with its number, which was now the sibling's. A release is no reason to refuse a model, so it was applied there.

**Fix.** A guess by number never lands on a circuit that is known to be another, and one among equal circuits goes by their order. A circuit that has gone also gives up its name, by which its release could hide a doubt about the circuit that took it.

**Considered.** Applying no doubtful release at all. After a rollback the setting is sure of its circuit again while its release may not be, and it would have come back.

**Tests.** `SetBranches.AReleaseOfAReplacedCircuitLeavesItsSiblingsSetting`, `AReleaseOfACircuitThatHasGoneHidesNoDoubtOfItsNamesake` and `AReleaseAmongEqualCircuitsHoldsAfterARollback`.
