# A model that was activated at once lost a new STTP publisher's first frames

**Who found it.** It was the admitted rest of an earlier fix.

**How it showed.** A model moved two stations to a publisher that took 6 s over its metadata. The archive lacked 41 of one station's 130 frames.

**Cause.** Concentrators learnt of the publisher only from the activation, two or three seconds ahead.

**Fix.** `model activate` and `model rollback` first ask the new readers to subscribe, and wait up to 45 s until each publisher has answered or failed. The model then takes those subscriptions over.

**Rejected.** A fixed notice of 45 s would lose more where the old publisher has gone already. Subscribing at `model stage` would dial a partner for a model that may never come.

**A wrong guess.** The request first named the model by its hash. A concentrator doesn't know the first model's, so a rollback waited all 45 s.

**Cost.** The command takes as long as the publisher. There are two new messages, 0x2E and 0x2F, after the upgrade.

**What is left.** Nothing waits for a model with a named time, or for a rollback that must stage a model of its own.

**Test.** `test_a_model_that_comes_and_goes_at_once_loses_no_frame_of_another_publisher`.
