# Trends and summaries used frames whose MAC nobody had checked

**Found by** a model testing the stores.

**How it showed.** A viewer's fine trend used all 512 forged frames of a MAC station, and called itself complete. A store that lacked a new secret put the same forgeries into a summary for good.

**Cause.** A frame that couldn't be checked counted as a reading. An export can mark it, but a mean can't.

**Fix.** A reader without the secret asks the stores for their verdicts on each block, by a digest of all that a proof covers. A frame without a verdict enters no figure, the answer says so, and no summary is made of it.

**What was rejected.** Sending the frames to be checked would let a viewer try out guesses of a tag. Trusting a block because its summary counts no forgery fails when a forgery reached only a store that the summary wasn't made from.

**Still open.** Summaries that release 0.4 made without the secret are reported as a doubt, but aren't made again.

**Tests.** `tests/store/unchecked_macs_test.cpp`.

**Cost.** One request for each block of a MAC station that is read without the secret. Until the upgrade is finished, such trends leave those frames out and exit with 3.
