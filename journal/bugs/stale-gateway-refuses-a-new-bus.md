# A gateway that was cut off refused a new bus, and ended the client

**Found by** a model testing the clients.

**How it showed.** One of three gateways was cut off from the other nodes, and a model added a bus. 15 of 30 new clients that asked for it ended with "the model has no bus 9001", in C++ and Python, even if that gateway was only their standby.

**Cause.** A gateway refuses by the model that it has, and clients ended at the first refusal.

**Fix.** A client hangs up on a gateway that refuses, and goes on. It ends when every gateway has refused, or at the third refusal by gateways whose lists count as many changes as it knows of. While such a refusal stands it doesn't say that it resumes, or a stale gateway that still has a removed bus would get the filter past the others.

**Wrong guess.** Comparing the counts of changes at the first refusal is too little. A Python client's bundle may be as old as that gateway, which may answer first.

**Test.** `test_only_a_gateway_that_has_the_latest_model_can_refuse_a_bus`, which fails without the fix.

**Cost.** A true refusal takes up to two more connections, and up to 0.6 s if only one gateway of several is up. A client that reaches only stale gateways gets skips, unless those are all that there are. HTTP still gives the answer of the gateway that is asked.

**A second fix.** A model testing the fix paused the good gateway for 1.5 s, and 5 of 5 Python clients with an old bundle ended. The stale gateway's three refusals take about 0.5 s, and counted though the other dial was still open. Both clients now wait up to 5 s for a gateway that they have dialled. `test_a_stale_gateway_ends_no_client_while_another_is_slow_to_answer` fails without that.
