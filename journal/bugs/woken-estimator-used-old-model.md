# An estimator that slept through a change of the model took its turn at once

**Found by** a model testing the core. Subscribers of two cells got a skip, because the cells named different models.

**Cause.** An estimator stayed in the line as long as it had any solver.

**Fix.** After standing still for longer than a confirmation lasts, it goes to the end of the line until the stores confirm its model, for 5 s at most. If all are there, all take turns, so an outage of the stores stops nothing.

**Considered.** Sending every unconfirmed estimator to the end. A cut that leaves one confirmed would then give it all the turns for as long as it lasts.

**Cost.** The other four take its turns for at least 0.2 s more.

**Test.** `ModelConfirmation.OneThatSleptThroughAChangeLeavesItsTurnsUntilItHasTheModel`.
