# A store that reached only one other deleted nothing

**Found by** a model testing the stores, as the rest of [another bug](half-cut-store-stopped-summaries.md).

**How it showed.** With store 1 cut off from stores 3 to 5, it kept everything that was past its time.

**Cause.** Both its lease and its proof that a summary is on three machines took answers from two other stores.

**Fix.** It gets both at second hand. A store shares what is left of its own lease, with a digest of the holds and retention times under which it took that. The asker uses it only if its own are the same, counts it from the asking, and passes it on to nobody. So a share never outlasts the lease, and holds are called saved as before. A store also tells which summaries it has seen on three machines, if its page is the same as the asker's.

**What stays.** It keeps a window in which its blocks differ from all that the summary was made from, or whose receipt it needs and lacks, until it has those.

**Cost.** There are four new kinds of message, which are sent only after the upgrade to 0.5, by or to a store that lacks answers.

**Tests.** `Summaries.AStoreThatReachesOnlyOneOtherDeletesWhatIsOld` and `Holds.AStoreThatReachesOnlyOneOtherDeletesAllButWhatIsHeld` failed before. Three more show that a share prolongs no lease, shortens no retention time, and deletes no frame that lacks its summary.
