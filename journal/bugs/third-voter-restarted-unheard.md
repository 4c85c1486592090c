# An estimate was missing from history, with no mark, when its third voter restarted

**Found by** the seeded simulation, in CI: seed 5 at 5ea2b86. Later commits dealt that seed anew, and it passed.

**How it showed.** Two replicas had restarted, and sat out. A third was frozen and replaced. Its old life voted, the gateways heard that and published, and no replica did. The archive lacked the estimate, and said that it was whole.

**Cause.** A replica marks history as unknown for a vote that stays undecided, unless three replicas sit out that slot, as after a start. But sitting out says nothing of what an earlier life has done.

**Fix.** For such a vote it asks the gateways what they have published and not heard to be saved, every 2 s for as long as it holds the vote. Marking them all was rejected: every site's first start would then read as incomplete.

**Wrong guesses.** Three scripted forms of the case passed without the fix. The restarted replica must be heard again before the next review, within 250 ms, which takes one that dials the others.

**What is left.** If no gateway that published it can be reached for those 16 s, or the two voters stop too, there is still no mark: `test_history_tells_of_an_unheard_vote_whose_other_voters_stop` and `test_history_tells_of_an_unheard_vote_whose_gateways_are_cut_off`.

**Test.** `History.OutlivesTheRestartOfAThirdVoterThatOnlyTheGatewaysHeard`.
