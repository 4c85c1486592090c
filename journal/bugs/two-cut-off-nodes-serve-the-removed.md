# Two nodes that were cut off together served a removed user without end

**Who found it.** A model that compared the manual with the promises.

**Cause.** Any one link counted as being in touch, so that the archive can be read from two stores that are left.

**Fix.** After 10 s without hearing nodes of which one must know every change, they serve only administrators.

**Rejected.** A first version waited 15 minutes, for the sake of `forward`. That serves a removed user for as long.

**A mistake.** A store didn't count itself, so three stores refused viewers once three estimators were down. A model that tested the fix found that. `test_three_stores_go_on_serving_viewers_without_the_estimators` shows it.

**Cost.** With three machines gone, `forward` and exports need an administrator's credential. A removed administrator is still served by such nodes.

**Test.** `Keeper.TwoNodesThatAreCutOffTogetherServeOnlyAdministratorsInTheEnd`, and `test_two_nodes_that_are_cut_off_together_stop_serving_a_removed_user`.
