# A clock that was whole seconds behind lost its remark at a window's edge

**Found by** a model testing the clients and connectors.

**How it showed.** Of 150 frames of a clock that was 2 s behind, the 25 in the next window were exported as good.

**Cause.** The remark takes a second of such frames on end, and a reader has one block at a time.

**Fix.** A run of three or more that reaches the window's edge counts, unless its delays fall as a burst's do. So it does for `steadily late`.

**What is left.** One or two frames past the edge: `DISABLED_OneFrameOfAWrongClockPastAWindowsEdgeIsMarked`. Taking those would mark lone frames that were resent after a second, and reading the neighbouring blocks would change every reader of the archive.

**Test.** `AClockThatIsWholeSecondsBehindIsMarkedOnBothSidesOfAWindowsEdge` in `tests/archive/query_test.cpp`, seen to fail without the fix.

**Cost.** A steady delay of under a second's length gets a remark at a window's edge, and none elsewhere.

## A slow drain was then taken for a wrong clock

**Found by** a model testing the fix. Of 30 devices whose links stalled for 2 s and drained at 1.5 times the rate, five had a few frames remarked on, all at a window's edge.

**Cause.** Only a drain at over twice the rate was told from a steady delay.

**Fix.** A run doesn't count if the delay falls into or out of it by no more than the time between two frames. A clock's delay jumps there.

**Rejected.** Asking for level delays: a wrong clock on a link with jitter would lose its mark.

**What is left.** A stall that begins just before the edge starts with a jump too: `DISABLED_AStallJustBeforeAWindowsEdgeIsNotTakenForAWrongClock`. Two of the tester's 30 devices still have 3 and 5 frames `steadily late` for that, and none has a wrong clock.

**Test.** `ABacklogThatDrainsOverAWindowsEdgeIsToldFromAWrongClockOnAnUnevenLink`, seen to fail without the fix.
