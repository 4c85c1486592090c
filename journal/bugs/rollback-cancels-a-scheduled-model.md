# A rollback just before a scheduled model cancelled it

**Found by** a model testing the operator's tools. The fix for models that acted before their time had caused it.

**How it showed.** `model rollback` 8 s before a scheduled model said Saved, kept the bad model, and put it over the scheduled one for good.

**Cause.** Commands take effect in their order, though `recut` gives 10 s of notice and `activate` one. For that, any activation in the next 10 s counted as in force already.

**Fix.** Only an edit's own activation counts: the first in a change that also stages a model.

**Wrong guess.** Counting those that were made at under 10 s of notice would still have taken `activate --at`, a few seconds ahead, for an edit.

**Test.** `test_a_rollback_just_before_a_scheduled_model_cancels_nothing`.

**The last 3 s.** No slot before the scheduled model is left then, so `activate` and `rollback` without `--at` are refused. `Changes.CommandsTakeNoScheduledModelForTheActiveOneEvenJustBeforeItsTime` shows it.
