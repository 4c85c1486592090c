# Damage to deleted frames was called a loss

**Found by** a model testing the stores.

**How it showed.** A store was away while the others deleted a window's frames and kept its estimates. It returned with one flipped bit in those frames. All five then told of a lost window, and `doctor` failed, until that store deleted the frames too.

**Cause.** No other store listed the block, which counted as proof of a loss. A listing of both kinds doesn't say that one of them is deleted.

**Fix.** Before it judges its damage, a store asks for each kind whether any store has deleted it. A block of such a kind is written off without a loss.

**Test.** `Summaries.DamageToWhatOnlyTheOthersHaveDeletedIsNoLoss`.

**Cost.** Two more round trips for each damaged window, on sites whose kinds have different retention times.
