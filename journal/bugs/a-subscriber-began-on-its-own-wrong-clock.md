# A subscriber began on its own wrong clock

**Found by** a model testing the clients.

**How it showed.** `watch` and the Python client started while no gateway could be reached. With a clock 300 s ahead they gave nothing once the gateways were back. With one a year behind that was then put right,
`watch` printed 3.7 million skips in 20 s and was still 361 days behind.

**Cause.** After 2 s with no gateway, the feed begins at the machine's time. The way back from the future needed that same clock's consent, and there was no way out of the past.

**Fix.** Such a start stays unconfirmed until an estimate is handed over, or two clocks agree with it to 12 s. Until then, the feed starts over if the agreed time moves further than that against the steady clock. Going back takes two clocks.

**Considered and dropped.** Comparing with the next timestamp that is due would take a paused subscriber for one with a wrong clock, and cost it its skips.

**Test.** `test_a_subscriber_that_boots_with_a_wrong_clock_and_no_gateway_joins_the_present`, for both libraries and both directions. Each direction fails without the fix.

**What is left.** While it reaches only one gateway, one clock stands against another, and the subscriber waits for a second.
