# A burst of switchings missed its times

**Found by** a model testing the core.

**How it showed.** Of eight switchings 34 ms apart, saved 7 s ahead, four were never used, the last was 0.38 s late, and the feed went back to models that had passed.

**Cause.** A replica prepared four models, counted from 250 ms ago. Until one was ready, a slot took the model of the moment at which it was opened.

**Fix.** Models that are due within 10 s are prepared as far as their buses add up to 120,000. A slot whose model isn't ready takes the latest one before it that is.
Raising the number alone would have had each feed rebuild its decoders again and again, and be dropped for the work. So decoders go by a hash of the wiring, which no switch changes.

**Test.** `Estimators.EachOfABurstOfChangesTakesEffectAtItsSlot`.

**Cost.** Up to 11 solvers at once at 11,000 buses, in place of four. A longer burst is still late, and `status` says so.
