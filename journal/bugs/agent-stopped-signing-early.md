# An agent whose clock was ahead stopped signing early

**Found by** a model writing tests of the known bugs.

**How it showed.** A model in which the station is unsigned was due in half an hour. Its agent started with its clock an hour ahead, and its frames were `bad signature` for good.

**Cause.** The agent asked its machine's clock which models were still to come, and signed only if one of those wanted it.

**Fix.** It also signs whenever it has the station's key, so no clock decides that.

**What is left.** See [the agent's route and start](agent-boots-into-a-future-model.md), and [the concentrator's](concentrator-boots-into-a-future-model.md).

**Tests.** `test_an_agent_that_boots_with_its_clock_ahead_uses_no_future_model` in `tests/lab/devices/test_devices.py`.

**Cost.** A station that has become unsigned keeps sending proofs until its key is taken from the agent's folder.
