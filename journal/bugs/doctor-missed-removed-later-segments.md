# `doctor` missed the removal of a window's later segments

**Found by** the author of [the inventory](doctor-missed-vanished-segments.md), as what that left open.

**How it showed.** The segments that held resent frames were removed from stopped stores. Reads reported the loss, but every store said `three_copies`.

**Cause.** The inventory asked only whether anything was left of a shard in a window.

**Fix.** Each store compares every block that it should hold with the receipt. If it is short, and the other stores' fingerprints don't settle it, all the shard's stores count that window. It is lost if their different copies add up to less than the receipt in some slot. Nothing is stored, so the finding ends when the frames are back.

**Cost.** After each start, a store reads every receipt and index once, at idle priority, and rests for up to 5 s after each page. Later rounds pass over what it held whole, unless the page has changed. This wasn't measured at full size.

**Tests.** `Summaries.TheStoresNoticeThatAWindowsLaterSegmentsWereRemoved` and `Summaries.CountNoRemovedFrameOfALaterSegmentUntilItIsSentAgain` failed before. `Inventory.FindsNoLossWhereStandInsHoldWhatAStoreMissed` guards against false findings.
