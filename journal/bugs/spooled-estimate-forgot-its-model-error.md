# `replay` said `differs` of estimates that waited through a change of `model_error`

**Found by** a model testing [the note of that setting](replay-after-model-error.md).

**How it showed.** The stores were down while the estimators were restarted with another `model_error`. `replay` later said `differs` of the estimates that had waited.

**Cause.** The note was made as an estimate was sent to the stores, from the setting of that moment.

**Fix.** It is made when the estimate is decided, and kept with it in the spool.

**Test.** `test_replay_confirms_estimates_that_waited_through_a_change_of_model_error`, which fails without the fix.

**What is left.** An estimate that only a gateway still had, after a power cut at every estimator, is noted with the new setting. [`replay` looks for the old one](replay-of-what-a-gateway-kept.md).

**Cost.** 8 bytes for each estimate in the spool.
