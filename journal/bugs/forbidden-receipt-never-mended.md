# A receipt that a store might not read was never mended

**Found by** a developer of the stores, by reading.

**How it showed.** That store refused every read of the receipt's span, until somebody mended the file's owner.

**Cause.** Only a missing or damaged receipt was owed again.

**Fix.** The store now owes this one too, and replaces it once another store has sent its own. Until then it goes on refusing.

**What was rejected.** To treat the file as missing would let five stores with the same wrong owner count the window afresh, and so forget a loss.

**Test.** `Receipts.ThatAStoreMayNotReadAreReplacedOnlyByAnothers`.
