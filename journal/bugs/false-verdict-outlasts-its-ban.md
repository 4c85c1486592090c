# A compromised concentrator's word against a saved frame held for ever

**Who found it.** A model that compared the manual's limits with the promises.

**How it showed.** A copy of a good frame with the verdict "early" made it unusable, and banning the concentrator changed nothing.

**Cause.** Readers took the highest verdict, whoever gave it. If the lie came first, stores also dropped the honest copy as a duplicate.

**Fix.** Stores keep both. Readers pass over a banned concentrator's verdict against a frame that another path has saved.

**Rejected.** Stores could refuse a late verdict on a frame that they hold. But the liar can write to the two stores that lack it. Readers could call a disputed frame usable. But a clock that is 0.1 s ahead, with a slow second path, leaves the same two verdicts.

**Cost.** A frame on which two paths disagree is stored twice.

**What is left.** The frames are unusable until the ban, and again if that concentrator leaves the roster. Summaries aren't made again. Only a reading time that the station signs would settle it without the operator.

**Test.** `Verdicts.ABannedConcentratorsWordAgainstAFrameLapses`.
