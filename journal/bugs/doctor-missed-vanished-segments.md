# `doctor` missed segments that had gone from all their stores

**Found by** the authors of the receipts, as a limit (B3).

**How it showed.** A window's segments were removed on all three holders. Every store went on saying `three_copies`, and `doctor` called the archive sound. Only an export showed the loss.

**Cause.** Repair compares stores with each other, and they agreed. A running store answers from its catalogue, so only the scrubber would miss a file. A store that starts forgets a missing file.

**Fix.** A running store lists its folder every 5 s, and treats a missing segment as damage. For segments that went while stores were down, or from older pages, `Inventory` holds the stores' surveys against the receipts. Its findings also make trends read the blocks in place of their summaries.

I chose not to take a file that is missing at a start for damage. A crash between a rightful deletion and the catalogue's saving looks the same, and a recorded loss can't be withdrawn. The inventory stores nothing.

**What failed.** The first version surveyed every page on every store, which broke the test that upkeep's traffic doesn't grow with the archive. A store now asks only about gaps of its own.

**Cost.** Each store reads its catalogue every hour, and the receipts of its gaps.

**What stays.** The inventory sees only shards of which nothing is left in a window.

**Tests.** `test_doctor_tells_of_segments_that_vanished_from_all_their_stores`, and `Receipts.ShowWithoutAReadThatSegmentsWentWhileTheStoresWereDown`.
