# `doctor` forgot a loss in a held span

**Found by** a model testing the operator's tools.

**How it showed.** Three disks were lost while a span was held. Once retention had passed the time of the loss, `three_copies` was true and `doctor` passed, though the held span lacked 1,175 frames. Reads were right.

**Cause.** A loss was over when its last window had been deleted.

**Fix.** It also stands while a hold keeps any of its windows.

**Test.** `Losses.OfThreeDisksStandWhileAHoldKeepsTheirSpan`, which fails without the fix.
