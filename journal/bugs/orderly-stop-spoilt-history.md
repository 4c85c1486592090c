# An orderly stop of three estimators left a doubt on whole history

**Found by** a model testing the core.

**How it showed.** Three estimators were stopped with SIGTERM while corrections were being made. Nothing that was published was lost, but `history` of that moment exited with 3 for ever.

**Cause.** The other two voted on for a moment, and recorded those versions as unknown. Such a mark is withdrawn once three estimators deny their vote. A restarted one knew nothing of its earlier life, so it could never deny.

**Fix.** As it stops, an estimator writes down the highest version that it voted for in each of the 40 s of slots below its horizon. No other life votes on those, so its next start can deny by that record. The record is carried over up to eight orderly stops in a row.

**What failed.** That left one doubted timestamp, just past the stopped lives' horizons but below the survivors'. So a start also denies the next 4 s below its own floor, if the others' ledgers show no life in between.

**Cost.** The file `stopped` grows by 2.4 KB for each stop at 60 frames a second. Release 0.4 passes over the addition.

**Test.** `History.IsWholeThoughTwoVoteOnWhileThreeStopInGoodOrder`.
