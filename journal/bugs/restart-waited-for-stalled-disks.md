# Three restarted estimators waited for the other two's disks

**Found by** a model testing the core.

**How it showed.** Two estimators' disks had stopped syncing, and the other three restarted. All five ran, nothing was published, and `resume` refused because the two answered.

**Cause.** The roll call of a start of most estimators counted only answers that were on disk.

**Fix.** It also counts a settled estimator's answer from memory. All four others must still answer, and those that are starting still answer from their disks.

**Why that is safe.** `models/agreement.pml` lets a start settle once all four have answered, and none of its ledgers outlives a restart. So it already treats every answer as one from memory. It has at most two restarts. A start of three rests on the clock's floor, as before, and a running estimator's memory holds all that its disk does. The model wasn't changed or extended to three.

**Considered.** Letting `resume` accept estimators that answer. That ignores what they know, and needs an operator.

**Test.** `test_estimators_restart_while_two_others_disks_stall`, which was an expected failure.

**Cost.** None.

**Still open.** Estimates stop if the stores' disks stall too. Going on then would leave no disk with the horizon, so a power cut would rest on the clocks alone, and `history` couldn't know what it lacks.
