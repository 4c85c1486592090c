# `restart` threw away a concentrator's backlog of plain devices' frames

**Found by** a model testing the clients and connectors.

**How it showed.** Three stores were frozen for 45 s. The only reader of a PDC was restarted as they came back, and nine tenths of those frames were lost. The command exited with 0.

**Cause.** It waited only for frames that had been held for a configuration. `roster remove` waited for none.

**Fix.** Both wait while any plain device's frame has been only in memory for over a second. They don't wait for a banned concentrator, whose frames no store takes, nor for live frames of a wrong clock, which may be stuck and refused for good.

**Test.** `ABacklogShowsUntilItIsSaved` in `tests/concentrator/plain_frames_test.cpp`. It covers what the concentrator reports, and not the wait in `roster remove`.

**Cost.** While the stores can't save, both commands give up on such a concentrator after five minutes, and leave it drained.
