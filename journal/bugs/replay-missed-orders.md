# Replay missed orders that fell in an outage

**Found by** a model testing the stores.

**How it showed.** `replay --out` over an outage of the estimators kept a line closed that `switch --at` had opened meanwhile.

**Cause.** Once it had met any estimate, replay kept the last published switching state, and never read the orders again.

**Fix.** A timestamp without an estimate takes the orders that were in force at it. Only SCADA's reports carry over from before.

**Test.** `test_a_replay_follows_an_order_that_fell_in_an_outage`.
