# Summaries counted segments that were removed from stopped stores

**Found by** the author of the stores' inventory, as what that left open.

**How it showed.** For the first 4 or 5 s after each start, and longer for older windows, `completeness` counted the removed frames and had no doubt.

**Cause.** A store that holds nothing of a window vouches for any summary of it. Only the inventory said otherwise, and it takes a second for each page.

**Fix.** A store already compares a page with its summaries whenever its holdings have changed. If it is among a shard's first three and holds nothing that a summary counts, it no longer vouches for that to users, unless the window was deleted. When all three say so, the reader goes to the blocks and their receipts. Nothing is recorded, and the summary stays, since the segments may be put back.

**What was rejected.** To read the blocks of all that the inventory hasn't reached would slow long trends for two hours after each restart of a year's archive.

**Cost.** Such a page is compared again at each start.

**What stays.** `doctor` still misses it if only a window's later segments go. The fix needs the store's catalogue to have noticed the removal, and was tested only on the newest page.

**Test.** `Summaries.DoNotHideSegmentsThatWentWhileTheStoresWereDown`.
