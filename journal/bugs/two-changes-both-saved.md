# Two changes both said Saved, and one was undone

**Found by** a model testing the operator's tools.

**How it showed.** `station add` and `station remove` at once: in 8 of 12 rounds the model lacked one of them. Two `roster add store` both got the name store-6.

**Cause.** Each command works out a whole model or roster from the one that it saw. Nothing checked that this was still the latest, and two nodes could judge at once.

**Fix.** A submission lists the changes of its kind that its author knew, and is refused if the judge knows another. Sequence numbers alone can't show that: an unrelated switching raises them. The list is in the message and not the record, so older programs still read every change.
A node judges such a change only while most stores give it the floor, a lease of a second that it renews until the change is saved. Nothing that was in force is voided. `station add` and `remove` start again when overtaken.
Letting the fold choose among rivals was rejected: the loser may already have said Saved, and may carry revocations.

**Tests.** `Keeper.OfTwoRivalsAtDifferentNodesOneIsSavedAndTheOtherIsNowhere`, `Keeper.ASwitchOrRevocationIsNeverStale`, `test_two_changes_that_both_say_saved_both_hold`. That one had looked 4 s after commands that give 5 s of notice, so it could never have passed. It now asks for the later model, and that both succeed.

**Cost.** A round trip more, and up to a second after a store starts or another node has had the floor.
Still open: a node that is lost between taking a change and passing it on holds the only copy. That command doesn't say Saved, but its change takes effect when the node returns, beside any rival that was saved meanwhile. Closing that takes consensus on the record itself.
