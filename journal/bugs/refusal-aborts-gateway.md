# One HTTP request aborted a gateway

**Found by** a model reading the live path, and by models testing the core and the limits.

**How it showed.** `GET /api/v1/live?cells=2&time=...` while a recut waited ended the gateway with signal 6. So did asking for `cells=2` again and again until the cut came.

**Cause.** The HTTP port takes its feeds through `client::Subscription`, which was written for a program of its own and throws when a gateway refuses it. Nothing on that thread
caught it. The port and the gateway can disagree about the model for a moment, so checking the request better closes only one way in.

**Fix.** A subscription can have a handler for refusals, and then only drops that link and asks again. Nodes use `gateway::NodeSubscription`, which always has one. Closing the
streams on a refusal was the first idea; a standby that is merely behind on a change would then have ended them. The rest of the kind:

- Any `Error` from handling a peer's message now ends that link, where only `Malformed` did. A `DiskError` and our own broken invariants still end the process.
- The gateway catches a malformed message on the HTTP port's in-process link, which could come just after the cluster's time stepped back.
- A relay that can't read its credential logs that and tries again.

**Tests.** `test_streams_of_a_cell_that_is_still_to_come` in `tests/cluster/test_gateway_guards.py`; `Subscription.WithAHandlerARefusalCostsOnlyThatGatewaysLink`.
The three in the list come from reading, and have no test of their own.
