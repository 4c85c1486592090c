# A clock that was ahead at boot left a future model in force

**Found by** a model testing the core.

**How it showed.** A switch was scheduled for half an hour later, and an estimator was started with its clock an hour ahead. Once the clock was right it published by the
scheduled model.

**Cause.** A site keeps at hand only the models from about the time that it was built at, and the keeper built it by a clock that no peer had yet checked. A cell's view then let
the oldest of those stand for all earlier slots.

**Fix.** A cell's oldest model keeps its own slot, so nothing earlier is estimated by it, and the keeper builds the site again when time has gone back before its oldest model.

**Wrong guess.** The first unit test asserted, as its set-up, that the node still lacked today's model after 3 s. It never did with the fix: the cluster's time reaches a node
well before its own clock is put right.

**Tests.** `Keeper.ANodeThatStartedWithItsClockAheadGetsTodaysModelBack`, `test_an_estimator_that_boots_with_its_clock_ahead_uses_no_future_model`.
