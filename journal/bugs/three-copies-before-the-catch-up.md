# A store claimed three copies before it had caught up

**Symptom.** On a very overloaded machine whose disk stalled, the drill `kill-all-twice destroy damage` ended with 34 s of the archive in doubt for good: "three disks may have been new or old".
All 96,436 acknowledged frames were there, so nothing was lost. But only two disks had been out of order at any time, going by what the stores said.

**Cause.** A store with a new disk first copies frames, and then takes over the others' receipts, with a sync for each. Until the second step is done, its disk counts as lost.
`three_copies` turned true after the first step, and `caught_up` after the second. The drill, the console and the alert all go by `three_copies`. With a quick disk the two are a moment apart.
With a stalling one the drill damaged a third disk in between.

**Fix.** `three_copies` now includes `caught_up`. The drill is unchanged.
`Losses.AreNotSeenIfAThirdDiskGoesAsSoonAsSlowOnesClaimThreeCopies` gives two new disks syncs of 300 ms, and showed the same doubt before the fix.
On real processes, with 0.7 s added to each sync of receipts and of `coverage`, the drill broke the same two rules before the fix, and none of the safety rules after it (one run each).

**What didn't reproduce it.** Three trial sites on two cores never began the drill. A trial site's nodes raise their own priority where they may, so `meridian status` got too little
of the processor to finish a handshake, and called every node down. To starve a site evenly, start it under `chrt -b 0`.

## The other failures of that run

These were judged from their logs, and not reproduced.

| Test | What happened | Verdict |
|---|---|---|
| An upgrade under load | A restarted store took 102 s to catch up, and the command had 120 s for eight nodes | Slow |
| Three copies among six stores; a restored retention time; a rolling restart | Each restarts stores, and ran out of time with no wrong answer. A starting store syncs its whole file system, which all the tests and builds shared. That is the likely cause. | Slow |
| Parts of different models | `model activate` said that nothing was changed, as too few stores could write to their disks in time | A true refusal |
| A store that stands still as it deletes | The test read its trace before the tracer had made the file | The test's fault |
| The console's failover on a real site | That site has three gateways. The slow page had moved to the second, so after its death the next was the third, but the test waited for the first. | The test's fault |
