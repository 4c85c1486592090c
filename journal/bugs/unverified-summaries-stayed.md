# Summaries that release 0.4 made without the MAC secret stayed as they were

**Found by** a model testing the stores, as the rest of the forged frames in trends.

**How it showed.** Such a summary counted forged frames. It was doubted, but never replaced, though its frames were still there.

**Cause.** Its label is the same as a sound one's.

**Fix.** After each start, the maker searches the wide summaries of each page from before the upgrade for unverified frames, and makes those windows again. Deleted and doubted windows keep their summary and its doubt.

**Test.** `Summaries.ThatAnEarlierReleaseMadeWithoutTheSecretAreMadeAgain`, which plants such a summary. It wasn't tried on one that release 0.4 itself had made.

**Cost.** One read of each older page's wide summaries after a start, at idle priority.
