# A cancelled model undid a later activation

**Found by** a model testing the operator's tools.

**How it showed.** A waiting model was cancelled by `rollback --at` its time. A fix was then activated, and at that time the estimates went back to the model before the fix.

**Cause.** A cancellation is only an activation, for the same time, of the model that was then in force.

**Fix.** `activate` and `rollback` put their model at such times too, in the same change. A time counts if a whole model there has overruled another, and is the same as the one before it. A model that is simply scheduled to come back still does.

**Test.** `test_a_cancelled_model_undoes_no_later_activation`, which fails without the fix.

**Cost.** To replace a waiting model by today's, and use a third until then, activate the third first.

## The fix then cancelled a model that really waited

**Found by** a model testing the fix. A model was scheduled twice for one time, tried at once and rolled back, and never came. Any time that was overruled counted as cancelled once the same model was in force.
It now counts only if it was overruled with the model that stood before it then: `test_trying_a_model_that_was_scheduled_twice_does_not_cancel_it`.

**What is left.** The rollback that was to end a cancelled model still comes: `test_an_outage_that_is_called_off_undoes_no_later_activation`. That model found it, and no fix was tried.
