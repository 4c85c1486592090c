# Frames that stores refused were dropped on a timer

**Who found it.** A model that compared the manual with the promises.

**How it showed.** A concentrator that was banned for over 15 minutes had dropped its plain devices' waiting frames when the ban was lifted, though its disk had room.

**Cause.** The spool gave a page up by time alone, so that it couldn't fill with frames that nobody takes.

**Fix.** It does so only while its disk takes no more.

**Test.** `PlainFrames.ThoseThatStoresRefuseForLongAreKeptWhileThereIsRoom`. The test that demanded the drop now has a full disk.
