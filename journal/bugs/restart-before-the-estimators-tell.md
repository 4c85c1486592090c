# A restart hid a loss that only the estimators knew of

**Found by** a model testing the operator's tools.

**How it showed.** With the estimators down, all five stores started on empty disks, and restarted once. The estimators then told them of the loss, but it was shortened to the time since the restart. Nothing of 8,323 older frames was exported, with exit 0.

**Cause.** The stores had caught up among themselves, so in their second run each disk passed for a former one. Worse cases have the same cause, and the new test showed them: backups that count past what the estimators had heard, and a restart of one store at a time. Those recorded no loss at all.

**Fix.** A store also keeps its count and window from when an estimator last heard it. If an estimator knows a later count, and no store did, the runs since vouch for nothing. Three such stores make a loss, whenever they started.

**What failed.** On 300 seeds, the first form recorded a false loss in one, and in three with an estimator that comes and goes. What stores have on their disks trails the estimators' word by up to two counts, which is now allowed for.
Two seeds remain, and are a known issue. In both, an estimator's first word came after `caught_up`, and under 0.1 s before a power cut and the next two disks. Letting a replaced disk's count jump by two changed neither.
Holding `caught_up` back until an estimator has spoken would close it only while one is up, and wasn't built.

**Tests.** `Losses.OfAllFiveDisksAreKnownToAnEstimatorThatStartsAfterTheirRestart` fails without the fix. `Losses.AreNotSeen*Estimator*` guard against a false loss.

**Cost.** After such a restart, a backup that is under 6 s old goes unnoticed.
