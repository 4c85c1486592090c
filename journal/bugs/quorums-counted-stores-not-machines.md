# Quorums counted stores, not machines

**Found by** a model testing the operator's tools. The last three places came from reading for the same mistake.

**How it showed.** `init --stores 6` on five machines puts two stores on one. With that machine and another lost, `roster replace` was refused for good. After a power cut the three estimators never began, and `resume` got no answer.

**Cause.** A change is saved by machines, but what reads it back counted stores, so two machines with three stores looked like three losses.

| Where | It took | So |
|---|---|---|
| The floor | Over half of the stores | No change of roster, model or keys |
| `includes_a_holder` | All but two stores | Estimators didn't start |
| The leave to delete | The same | Retention stopped |
| `founders_among` | Three blank stores for a new site | Two replaced machines could vouch for a site that they knew nothing of |
| The fence, while disks stall | Any three stores to write, and any three to read | With six, a start could miss the horizon |

**Fix.** `stores_include_a_holder` and `founders_among` count machines. In `are_most_stores` each machine has one vote, which its stores share. The fence uses the first shard's five stores.

**Considered and dropped.** One voting store for each machine: removing it would swap a voter, and two majorities need then share none. A majority within each machine would have made ten stores on five machines less available than before.

**What is left.** Three of six machines are no majority, so two can't be lost while a sixth store has yet to start. Giving the newest store no vote among an even number would mend that. It wasn't built: when a store is then added or removed, two majorities need share no store, and two rival changes might both be Saved.

**Tests.** `Quorum.TwoStoresOfOneMachineAreOneLoss`, `Keeper.GoesOnWithoutTwoMachinesThatHadThreeStores` and `Estimators.VoteOnNothingPastAHorizonThatAnyThreeOfSixStoresHave`. Each fails without the fix.
The fence's test shows only that it no longer trusts such three; a second vote wasn't reproduced.

**Cost.** None with five stores. With more, estimates go on through a stall of the estimators' disks only while three of the first shard's stores can write.
