# Good frames were marked for clocks that weren't their device's

**Found by** a model testing the clients and connectors.

**How it showed.** All as `stamp far from now`, for good. A concentrator that was 100 ms slow marked 2,594 of 5,400 frames before it heard the estimators. A spool that was drained on another machine, or after a reboot that set the machine's clock by 1 s, had all 1,500 frames marked. Four seconds of blocked datagrams got about 120 marked.

**Cause.** The first two came from judging a frame by when it was made.

- Stations within 0.5 s confirmed a concentrator's clock, which then marked at 20 ms.
- After a change of boot id the agent claimed that a frame was as old as the machine's uptime, or went by a clock that had been set since.
- Each lost datagram was resent 2 s after it was sent. Frames that all come 2 s late look like a clock that is 2 s behind.

**Fix.** Each has its own.

- A slight lead is marked only by a clock that has been compared with the estimators', or that most stations aren't ahead of, for 3 s. A first version went by the moment, and still marked 6 frames on a crowded machine.
- An undisputed frame of another boot has no age. A concentrator tells the agent the cluster's time, and a stamp is disputed only if that disagrees with it too.
- When a path falls back on its stream, a later frame there shows that its unmentioned datagrams are lost, and they go in one burst. A first version did that only after eight lost in a row, and missed the fall-back for silence.

**What is left.** A machine that has reached no concentrator since it booted has only its own clock. If that is wrong, and it [reboots before it hears the time](told-time-forgotten.md), the frames are still marked. The archive doesn't hold a frame's age, so any other steady delay of whole seconds is still marked. While a concentrator hears no estimator, a slight lead that most of its stations share goes unmarked.

**Tests.** `AConcentratorThatIsSlightlySlow...`, `OneThatIsSlightlyAhead...`, `ABacklogIsNotBlamedForTheMachineThatHeldIt` and `LostDatagrams...` in `tests/concentrator/device_clock_test.cpp`.

**Cost.** Eight bytes a connection. A lone station's frames that are slightly ahead wait until the estimators are heard.
