# Open breakers were forgotten with five disks in the middle of an upgrade

**Found by** the project's own list of known issues.

**How it showed.** With stores of release 0.1, all five estimators came back with empty disks. The bus behind an open, silent breaker was `unchecked` and wrong from then on.

**Cause.** Such stores hang up at the question for the last estimates. So until the upgrade was finished nobody asked, and a missing file passed for knowledge.

**Fix.** An estimator with an empty disk asks all the same, a store that has hung up only every few seconds, and doubts silent breakers until three have answered. It leaves an empty `branches` file, so a restart doesn't end the doubt.

**What was dropped.** Asking at every start. In an ordinary upgrade from 0.1 no estimator has the file, so each would break its links to the old stores over and over, and doubt every silent station meanwhile.
So five disks that were put back from backups just then [still passed for knowledge](old-disks-in-an-upgrade.md).

**Tests.** `test_an_open_breaker_outlasts_all_five_disks_beside_the_first_releases_stores` runs release 0.1's stores, and failed without the fix. `Recollection.OutlastsAllFiveDisksInAnUpgradeFromTheFirstRelease` was the expected failure.

**Cost.** Such an estimator's links to stores of 0.1 break every few seconds until three stores are upgraded.
