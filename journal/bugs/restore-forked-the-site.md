# What a lost site made after its backup stayed valid

**Found by** a model testing the operator's tools.

**How it showed.** A user who was added after the backup still opened lines on the restored site, and no command could revoke her. Users' bundles applied a lost model, so exports were 5% off. On the old machines, a lost rotation revoked every restored node. The checks against two running copies missed an original that had revoked the backup's administrator.

**Cause.** A site is the set of all changes that its authority has vouched for, and admits any certificate that isn't revoked. A restore left no record of what it lacked.

**Fix.** The restore signs a change that lists the backup's changes and certificates, and begins an epoch. Every program drops the other changes from before it. A certificate must be on record, or have the epoch in its serial number. Lost revocations of users are still honoured, and an administrator's command submits those that the nodes lack. The checks for another copy also ask with a new viewer's certificate that lasts ten minutes.

**Rejected.** Going by certificates' dates would trust the lost site's clock. Admitting only listed certificates would shut new ones out of nodes that are behind. Honouring every lost revocation would end the nodes' and stations' only certificates after a rotation, since the new ones are void.

**A wrong guess.** At first every restore was to begin an epoch. But the manual also restores just a lost folder beside a healthy site, whose later changes that would void. So a site that answers gets no epoch, and a folder that has one refuses nodes that lack it.

**Tests.** `lab/operating/test_restores.py`, and `test_five_machines_are_restored_at_new_addresses`.

**Cost.** Agents whose certificates were renewed after the backup spool until they get new bundles. The change takes about 18 bytes for each change and certificate. Programs of 0.4 take it for acknowledgements of incidents, and so still apply the lost changes in their bundles.

**Left open.** Two copies that both run still give one version two contents, and a subscriber that has already started takes either.
