# A clock that was whole seconds behind lost its remark at a window's edge

**Found by** a model testing the clients and connectors.

**How it showed.** Of 150 frames of a clock that was 2 s behind, the 25 in the next window were exported as good.

**Cause.** The remark takes a second of such frames on end, and a reader has one block at a time.

**Fix.** A run of three or more that reaches the window's edge counts, unless its delays fall as a burst's do. So it does for `steadily late`.

**What is left.** One or two frames past the edge: `DISABLED_OneFrameOfAWrongClockPastAWindowsEdgeIsMarked`. Taking those would mark lone frames that were resent after a second, and reading the neighbouring blocks would change every reader of the archive.

**Test.** `AClockThatIsWholeSecondsBehindIsMarkedOnBothSidesOfAWindowsEdge` in `tests/archive/query_test.cpp`, seen to fail without the fix.

**Cost.** A steady delay of under a second's length gets a remark at a window's edge, and none elsewhere.
