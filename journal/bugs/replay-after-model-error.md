# `replay` said `differs` once `model_error` had changed

**Found by** the developers, who listed it as a known bug, with estimates whose frames were in conflict.

**Cause.** An estimate records neither the setting nor which of two conflicting frames it had.

**Fix.** The estimator that saves it notes its setting in the item's unused delay, which every release's stores keep, so no format of the feed changes. During a rolling restart that may not be the author's, so `replay` tries the others that it has met.
For conflicts it tries each station's other frames in turn, and keeps those that come nearer.

**Tests.** `test_replay_confirms_estimates_after_the_model_error_has_changed` and `Replay.FindsWhichOfConflictingFramesAnEstimateHad`. The older test of `ambiguous` now publishes a wrong estimate, since its right one is confirmed.
A first unit test of `model_error` passed without the fix too: its grid has one bus, on which the setting has no effect. No test covers a rolling restart to a new setting.

**What is left.** Estimates that 0.1 or 0.2 saved need `--model-error`. So did those that [waited through the change](spooled-estimate-forgot-its-model-error.md). One whose frames were never saved can't be confirmed by anything.
