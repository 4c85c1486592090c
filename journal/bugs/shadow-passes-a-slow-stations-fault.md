# `model shadow` passed a fault of a station that reports slowly

**Found by** a model testing the operator's tools.

**How it showed.** On a site of 30 frames a second, the candidate reversed a current of a station that sends 10. `shadow` counted 0.3 more exclusions, named none, and exited with 0.

**Cause.** The verdict takes one more measurement in the mean, and the sample had timestamps at which the station isn't due.

**Fix.** The sample keeps to timestamps at which all stations of both models are due, unless the span is too short to be sure of one.

**Test.** `test_shadow_fails_a_model_that_misreads_a_slow_station`, which fails without the fix.

**Cost.** Fewer timestamps: five in the default span, if a station reports once a second.

## The fix then passed a model that is dark between such a station's frames

**Found by** a model testing the fix. Timestamps at which all report are the best case for observability. `shadow` now judges a second sample from all timestamps too, and fails on either. That takes up to twice as long. The same test shows it.
