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

The folder's own certificate may be the stolen one, so the restore suspends it too and issues a new one.

## The nodes' certificates

At first they stayed in force, so a store, estimator or gateway that had been revoked since the backup was accepted again. The fear was that new ones would turn the clear message about another copy into a failed handshake. But the handshake succeeds, since the authority is the same, and the serial number then tells that the peer is from before the restore.

| Option | Verdict |
|---|---|
| Suspend them until `readmit` | The nodes must run to take that command. |
| Have the administrator repeat the revocations | A stolen store is accepted until then, and for good if its revocation is forgotten. |
| Revoke them all in the epoch's own change, and issue new ones | Chosen. Each machine needs a bundle from the restored folder anyway, so it costs no step. |

Two things followed. A bundle of a site that had been restored once took only its own epoch's certificates, so it would have refused every node after a second restore. A node's serial number now has a mark after its epoch, and a later epoch's nodes are accepted. The epoch alone wouldn't do, as half of all random serial numbers begin with a greater one.

And subscribers know only a list of revoked gateways, which can't name a certificate that the lost site issued after its backup. The list now has one entry for all that are older than the epoch. Libraries of release 0.5 take it for a serial number that nobody has, and still refuse the backup's own.

Without the authority's key nothing can be issued, and a thief's copy of a certificate has the same bytes as its owner's. If the key turns up, `readmit` refuses until the nodes' certificates have been replaced.

## A cut

Administrators were exempt so that the archive could be read from the last two stores. A file on the machine now grants that, and the node deletes it when it is back in touch, so that it can't be forgotten.

The first design kept the ten seconds of grace at a start. But an administrator can ask a node to restart, and so could have had those seconds again and again. A node that starts now keeps requests waiting until it has heard enough peers. `NodesThatAreCutOffTogetherServeNobodyForLongOrAfterARestart` draws the nodes and the restarts.

That change moved the seeded timing, and showed that two judges of rival changes could split four stores at every renewal of the lease. Their calls are now staggered at random.

## Two copies

Neither copy can see the other, so a record names its epoch. It lies in four bytes of the head that were zeros, which earlier subscribers pass over, and the digest covers it.

## Pruning

The same fault let a stale record of a deletion authorise another. `backup --prune` removed what the stores had once deleted and didn't hold now, which took 240 restored frames that they had since lost. It now also requires that the present retention times and holds would delete it, by the stores' step-proof clocks and by the site's changes. That replaced a listing of the stores for each window.

That present was still the run's start. An administrator who saw a wrong retention time and mended it during a slow run lost the only copy all the same, from a backup that then had the new hold among its changes. A run now asks for the latest changes just before it removes anything for good. It stops rather than undo a part, as a stopped run already loses nothing.
