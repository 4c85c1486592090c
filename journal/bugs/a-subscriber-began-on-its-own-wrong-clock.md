# A subscriber began on its own wrong clock

**Found by** a model testing the clients.

**How it showed.** `watch` and the Python client started while no gateway could be reached. With a clock 300 s ahead they gave nothing once the gateways were back. With one a year behind that was then put right,
`watch` printed 3.7 million skips in 20 s and was still 361 days behind.

**Cause.** After 2 s with no gateway, the feed begins at the machine's time. The way back from the future needed that same clock's consent, and there was no way out of the past.

**Fix.** Such a start stays unconfirmed until an estimate is handed over, or two clocks agree with it to 12 s. Until then, the feed starts over if the agreed time moves further than that against the steady clock. Going back takes two clocks.

**Considered and dropped.** Comparing with the next timestamp that is due would take a paused subscriber for one with a wrong clock, and cost it its skips.

**Test.** `test_a_subscriber_that_boots_with_a_wrong_clock_and_no_gateway_joins_the_present`, for both libraries and both directions. Each direction fails without the fix.

**What is left.** While it reaches only one gateway, one clock stands against another, and the subscriber waits for a second.

## Two more of the kind

The same model found both.

**A gateway that booted ten years behind** had a dead HTTP port once its clock was put right, and a relay hung whole. Their own subscriptions had begun in the past, on their own gateway's skips, and went through every timestamp since.
So in C++ any feed moves forward to the present until its first estimate, however it began. My first fix watched only the clocks, and the gateway still hung: a debugger showed that the first estimate came before any sample of the new time. That estimate now counts too.
In one run `/timeliness` then gave ages of minus ten years. By reading, the last sample of a gateway whose link was gone still counted twice; it now counts once after 4 s. That didn't repeat, and has no test.
Test: `test_a_gateway_that_boots_years_behind_serves_http_once_its_clock_is_put_right`.

**A subscriber whose clock was a minute behind, with one gateway in reach,** stalled for that minute at the first skip, as a lone skip is held until its deadline by the earlier of two clocks.
It is now passed on once an estimate is a deadline newer, which replaces the rule of 256 waiting records. A skip is no such evidence, as one gateway's clock may be ahead. So during the outage itself the skips are still late there.
Tests: `Merger.HoldsALoneSkipOnlyUntilAnEstimateShowsThatItsDeadlineHasPassed`, and the same in `test_python_client.py`.
