# The webhook waited 15 s at each poll while a gateway hung

**Found by** a model testing the clients.

**How it showed.** With the first gateway paused, short alarms were posted only after they had ended.

**Cause.** Python's HTTP reader began every request at the first gateway.

**Fix.** It asks last the gateway that failed last.

**Test.** `test_a_gateway_that_hangs_holds_up_only_one_request`.

**Cost.** None. The first request after the hang still waits.
