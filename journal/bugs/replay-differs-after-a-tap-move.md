# Replay called honest estimates different after a tap had moved

Found by a model testing the operator's tools: with the scenario tap-moves, a third of the estimates were `differs`, though every voltage agreed.

The findings name the currents of a branch that is open or in doubt, but no test has demoted those. `recompute` demoted them. A signed current then stood otherwise than its
voltage, which is how a reversed one shows, so a `contested` bus's bound came out up to seven times as wide.

`recompute` now passes over those findings, as the branch's own says all. We had expected the transformers' weights to be the cause.

`Recompute.GivesTheSameClaimsAfterTapsHaveMoved` failed before the fix. It costs nothing.
