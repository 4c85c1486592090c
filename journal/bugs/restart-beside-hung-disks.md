# No estimator could restart while two others' disks hung

**Found by** a model testing the core.

**How it showed.** With two estimators' disks frozen, each other one that restarted stayed at `2 of the other four replicas have answered`. After the third, every timestamp was skipped.

**Cause.** A witness answered a start only after its own sync. Only replicas that had settled could ask for an answer from memory.

**Fix.** A start that hasn't settled after 1.2 s asks for that too, and settles on three settled witnesses' answers of either kind. That is the case that the Spin model checks, whose witnesses have only memory. A start of most replicas still counts only synced answers.

**Test.** `Estimators.RestartWhileTwoOthersDisksStall`, which fails without it.

**Cost.** None but an extra answer to each claim of a start that waits.
