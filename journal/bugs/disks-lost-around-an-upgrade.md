# Losses of disks went untold in and after an upgrade

**Found by** a model testing the operator's tools.

**How it showed.** Exports lacked saved frames and exited with 0, in two cases. Three disks were emptied between `restart` and `upgrade`.
And on an upgraded site with its former bundles, five stores came back empty, or from backups made before the upgrade, 6 s before the estimators.

**Cause.** Stores tell each other of their disks only once the upgrade is finished. In both cases they had caught up before they knew that it was, so no three were ever seen behind together.

**Fix.** An empty disk that catches up unheard writes down from when to when it was empty. At the upgrade, three whose times overlap beside an older disk make a loss.
And stores that all caught up unheard count as having done so together, when an estimator's word comes.

**Tests.** `Losses.OfThreeDisksInAnUpgradeAreKnownOnceItIsFinished` and `Losses.OfAllFiveDisksAreKnownThoughTheStoresCatchUpAsOfAnEarlierRelease`; both fail without the fix.

**What is left.** Until `upgrade`, reads are called whole, as in 0.2. Disks that are put back from backups before then are never told, nor are five empty ones: nobody has counted yet, and a node of 0.2 would stop at the message. The overlap goes by the stores' clocks.

**Cost.** None.

**What the fix broke.** A model testing it gave a folder of 0.2 its first start with this release, upgraded it, and later replaced one disk. All stores recorded a loss: the new disk passed for one that had an archive while the others were empty.
A disk that began among stores that tell each other is no such witness. `Losses.AreNotMadeOfOneNewDiskOnASiteThatFirstStartedInAnUpgrade` fails without that.
A second model got the same from one damaged `origin` file. A disk that has such a file, readable or not, has run this release, and is no witness either. The same test shows it.
