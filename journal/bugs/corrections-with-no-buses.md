# HTTP streams got corrections with no buses after a new cut

**Found by** a model testing the subscribers, as a lead.

**How it showed.** With a station 2.3 s late, 7 of 14 streams that were opened just after `model recut` each got about 20 corrections whose list of buses was empty.

**Cause.** Streams of the same cells share a feed, and a new one was sent that feed's corrections of timestamps from before it began. Its buses had been in another cell then.

**Fix.** A stream gets corrections only from its first record on, as it already got notices of missed ones.

**Test.** `LiveStreamsTest.AStreamGetsNoCorrectionFromBeforeItsFirstRecord`, which fails without the fix.
