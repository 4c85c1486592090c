# `plan` counted on stations that had been removed

**Found by** a model testing the operator's tools.

**How it showed.** Three of six stations were removed. `plan` on a user's bundle counted on all six, and said that no new station was needed.

**Cause.** It read only the folder, where other commands first ask the nodes for later changes.

**Fix.** It asks them too. Without an answer, or a user's credential, it says so and goes by the folder.

**Test.** `test_a_plan_goes_by_the_model_in_force_and_not_by_an_old_folder`, which fails without the fix.

**Cost.** A few seconds, if nodes don't answer.
