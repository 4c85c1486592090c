# A store's successor didn't copy a slow station's young frames

**Found by** a model trying to break the fix for [slow stations](slow-station-expires-early.md), which had admitted half of it.

**How it showed.** With 70 s of retention and a station 55 s behind, each `roster remove` of a holder exited with 0 and left one copy fewer, until all 588 frames were gone 54 s after they came.
Even without a removal their export said "has been deleted".

**Cause.** Only the stores that took a slow frame put their deletions off. To the others its window was past the retention time, so they neither copied it nor missed it.

**Fix.** A store tells the others the stamp of each live frame that is over a second behind, and they note it as their own. It isn't passed on, so it can't go round for ever.

**Considered.** Going by the earliest retention time in the peers' outlines. A store that has been switched off for a day would then make all keep a day more.

**Test.** `Retention.StoresThatTookNoneOfASlowStationsFramesStandInForThoseThatDid`.

**What is left.** A store that is out of touch for as long as such frames come doesn't hear of them.

**Cost.** One slow station now lengthens the archive on every store, up to twice, and not only on its own three.
