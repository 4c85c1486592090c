# A `c37118` export had no remarks

**Found by** a model listing the known bugs.

**How it showed.** A station sent two frames for each of 60 stamps. The CSV marked 120 rows as conflicts. The `c37118` form held both frames with no mark, and only standard error told, which an HTTP client doesn't have.
Keeping frames of an [unknown configuration](doubt-with-only-one-configuration.md) would have added misread ones to it.

**Cause.** The form is the original bytes, and those have no place for a remark.

**Fix.** The standard's header frame is free text. One goes before each such frame, with its stream id and stamp. Setting the status bits was ruled out, as the bytes would no longer be the signed ones.

`replay --out` and the trial of a model likewise leave out frames of an unknown configuration now. Those two have no test of their own.

**What is left.** A reader that ignores header frames still takes every frame.

**Tests.** `OriginalFramesInConflictFollowAHeaderFrameThatSaysSo` in `tests/archive/query_test.cpp`.

**Cost.** About 35 bytes for each marked frame.
