# A frozen reading was believed again

Found by a model testing a running site. A voltage had been frozen for 4 s and was flagged. Every correction, and the first versions for half a second after any
change of model, used it unflagged, and published its bus as `unchecked` and up to 1.9 pu off.

Each solver finds frozen readings from its own history, and those solvers have none. A replica now also remembers which channels the cell's estimates have named as frozen, by station and
name, and from when until when (`memory/frozen_memory.cpp`). A solver flags those unless it has itself just seen the value change. Handing the history on, as is done with the usual steps, would not
have served a correction, whose timestamp lies before the newest.

`Triangle.AFrozenReadingStaysFlaggedForASolverThatHasNotWatchedIt` fails when the recalled channels are ignored.

It costs a look-up for each frozen channel in each estimate. If all replicas restart at once, the reading is still believed for half a second, as when it first froze.
