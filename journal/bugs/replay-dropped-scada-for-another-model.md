# `replay` dropped SCADA's switching when it tried another model

**Found by** a model testing the operator's tools. Release 0.4 has it.

**How it showed.** With one sigma changed in an exported model, `replay --out` solved with an open line closed, and exited with 0. A bus was 0.07 pu off.

**Cause.** Published positions go by their model's rows, so those of any other hash were dropped.

**Fix.** They are carried over by their points' ids. If the other model lacks one, the command says so and exits with 3.

**Test.** `test_replay_gives_another_model_scadas_switching`.

**Cost.** One hash for each moved switch and timestamp. A switch that SCADA left as the site's model has it stands as the other model has it.
