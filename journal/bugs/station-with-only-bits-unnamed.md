# A station with only breaker bits was never named

**Found by** a model testing the core.

**How it showed.** A station with a row in breakers.csv and none in channels.csv was in test mode, and then silent. No estimate named it, and `status` counted it as sending.

**Cause.** A station's finding was made from its demoted channels, and it has none.

**Fix.** The intake notes the finding itself for such a station.

**Test.** `AStationWithOnlyBreakerBitsIsNamedWhenItsFrameIsMissingOrUnfit`, which fails without the fix.

**Cost.** Such a station's late frame now makes a correction, as any other's does.
