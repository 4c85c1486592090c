# Programs of 0.3 misread an upgraded site's archive

**Found by** a model testing the operator's tools.

**How it showed.** On a restored site, 0.3's `export` gave nothing for the lost span, and exited with 0. Its `history` failed on newer estimates with "an estimate doesn't fit its model". It was also known to misread the verdicts on newer frames' time.

**Cause.** The stores served every reader alike, though 0.3 knows neither receipts nor the newer codes.

**Fix.** A user's link doesn't name its release, but every later reader asks for receipts before it lists. A store refuses one that doesn't, with the reason, if its span reaches past the upgrade or the site has been restored.

**Test.** `test_release_0_3_reads_rightly_or_is_told_why_not`.

**Cost.** Those programs read only the older archive. A later program that began before the upgrade was finished, and hasn't heard of it, is refused too.

**Left open.** On bus-branch models, 0.3's library still calls a live flow with no meter `unchecked`, as it always did.
