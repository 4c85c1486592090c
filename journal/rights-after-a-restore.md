# A right needs a current grant

## The problem

A right lasted until its end was heard of. A restore forgot every removal since the backup, so a removed operator could open a line. Two stores that were cut off together served a removed administrator for ever. And if the original site ran beside a restored one, a version had two contents with nothing to tell them apart. Each had a failing test.

## After a restore

| Option | Verdict |
|---|---|
| Honour lost revocations wherever they turn up, as release 0.5 did | It works only if a copy survives, and only once it has turned up. It is kept just for sites that 0.5 restored, where dropping it would let users back in. |
| Revoke everything | Every substation would need a visit. Not built. |
| Suspend users, and go on estimating | A stolen station key that had been ended would put false bounds into history for good. Not built. |
| Suspend users and estimates until one command, and save frames meanwhile | Chosen. It costs one step in a disaster, and `replay` can fill the gap. |

The folder's own certificate may be the stolen one, so the restore suspends it too and issues a new one. Certificates of stores, estimators and gateways stay in force. Issuing them anew would also shut out the original site, but would turn the clear message about another copy into a failed handshake.

## A cut

Administrators were exempt so that the archive could be read from the last two stores. A file on the machine now grants that, and the node deletes it when it is back in touch, so that it can't be forgotten.

The first design kept the ten seconds of grace at a start. But an administrator can ask a node to restart, and so could have had those seconds again and again. A node that starts now keeps requests waiting until it has heard enough peers. `NodesThatAreCutOffTogetherServeNobodyForLongOrAfterARestart` draws the nodes and the restarts.

That change moved the seeded timing, and showed that two judges of rival changes could split four stores at every renewal of the lease. Their calls are now staggered at random.

## Two copies

Neither copy can see the other, so a record names its epoch. It lies in four bytes of the head that were zeros, which earlier subscribers pass over, and the digest covers it.

## Pruning

The same fault let a stale record of a deletion authorise another. `backup --prune` removed what the stores had once deleted and didn't hold now, which took 240 restored frames that they had since lost. It now also requires that the present retention times and holds would delete it, by the stores' step-proof clocks and by the site's changes. That replaced a listing of the stores for each window.
