# A contested bus's sigma stopped short of its error

**Found by** a model testing the estimate.

**How it showed.** A bus's own station was excluded, and the one that still saw it was frozen. The bus was `contested`, and over six sigmas off.

**Cause.** Its sigma was a fifth of its bound, but no more than 0.05 pu.

**Fix.** That cap is gone.

**Test.** `test_a_contested_buses_sigma_covers_its_error`.
