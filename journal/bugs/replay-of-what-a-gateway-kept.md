# `replay` said `differs` of estimates that only a gateway had kept

**Found by** a model that read [the fix for spooled estimates](spooled-estimate-forgot-its-model-error.md).

**How it showed.** All estimators lost power with their last estimates unsaved, and started with another `model_error`. A gateway gave those estimates back. For a span of just them, `replay` said `differs` of 3 of 3.

**Cause.** The estimator that saves such an estimate can note only its present setting, and `replay` tried no others than those noted within its span.

**Fix.** It also tries those noted in the 5 s before the span. What a power cut takes from the spools is shorter than that.

**Test.** `ReplayOfALine.ConfirmsAnEstimateThatIsNotedWithALaterModelError`, which fails without the fix.

**Cost.** `replay` reads 5 s more of estimates.
