# A renewal undid a removal

**Found by** a model testing the operator's tools.

**How it showed.** With one gateway frozen, `credential renew users` waited about 2 s. Another administrator ran `user remove ana` meanwhile. Both succeeded, and ana's refreshed bundle could make changes.

**Cause.** The renewal was worked out from the site as it was before the wait. Nothing made a revocation its rival.

**Fix.** A change that issues a certificate is refused if its author hadn't seen a revocation of that holder's. For the other order, a revocation is never refused: the command looks again once it is saved, and revokes what a renewal had added.

**Test.** `Keeper.IssuesNoCertificateOverARevocationThatItsAuthorDidntSee`, which fails without the fix. The second look has no test of its own, as its window is a few milliseconds.

**What is left.** Neither change takes the floor, so that a revocation needs no more than a Saved change does. Two that are judged at different nodes in the same instant can both pass. `user list` then shows the holder. The gap lasts until the renewal has spread, so a slow disk or link widens it: `test_a_renewal_at_another_node_undoes_no_removal`.
