# Nodes with empty disks outvoted a saved switch

**Found by** a model testing the core.

**How it showed.** A switch was saved on three machines while two were away. Two of the three came back empty while the third was down, and estimates went back to the older model.

**Cause.** Any peer whose list had been seen counted toward being in touch, also one that had forgotten everything.

**Fix.** A store or estimator that starts on an empty disk is blank, keeps the file `changes-unfetched` while it is, and says so with a pair of flags that older releases take for mere news. It counts once a node that is in touch has given it its list.
Three blank nodes of one group count each other, as that is a new site, or more than the two losses that are promised.

**What failed.** The first version had a file for the opposite, so a tester found that disks of 0.2 counted as empty, and a power cut in mid-upgrade stopped the site (`Keeper.TheDiskOfAnOlderReleaseIsNotBlank`).
Taking any file for a sign of a past then let `lost+found` pass for one, so it goes by a ledger or a log.
Waiting for every store, as deletion does, would stop a site that starts with one machine down. Old disks can't be treated so: they look like a power cut, after which four estimators must be enough.

**Tests.** `Keeper.NodesWithEmptyDisksWaitForTheLastHolderOfAChange`, `Keeper.ANewSiteStartsWithOneMachineDown`, `Estimators.NodesWithEmptyDisksDoNotOutvoteASavedTap`.

**Cost.** With two machines empty and a third down, estimators that start wait, and no change is taken. docs/operate/recovery.md has the way out if the third is lost too.
