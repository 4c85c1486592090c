# Five old disks forgot an open breaker in the middle of an upgrade

**Found by** the project's own list of known issues.

**How it showed.** With stores of release 0.1, all five estimators were put back from backups. The bus behind an open, silent breaker was `unchecked` and wrong in 96 estimates of 106, also after the stores were upgraded.

**Cause.** Such stores hang up at the question for the last estimates, so only an estimator with an empty disk [put it](open-breaker-forgotten-in-an-upgrade.md).

**Fix.** It also asks, and doubts silent stations' branches meanwhile, if most replicas are sitting out a start, or if the horizon on its disk is over a minute behind. The second covers one that is restored after the others have begun.
It empties its `branches` file, so a restart doesn't end the doubt. An ordinary upgrade restarts one at a time and within seconds, and so asks nothing.

**Considered.** Asking once at every start without doubting: estimates would be wrong until the stores were upgraded. The fence's roll call as the sign of a start together: the last two to start don't hold one.

**Tests.** `Recollection.OutlastsFiveOldDisksInAnUpgradeFromTheFirstRelease` and `InAnUpgradeOneReplicaWaitsForTheStoresOnlyIfItsDiskMayBeOld`.

**Cost.** After such a start, links to stores of 0.1 break every few seconds, and buses behind silent stations are in doubt, until three stores are upgraded.
