# An emptied archive read as complete

**Found by** a model that went through the admitted limits (B75).

**How it showed.** Every store and estimator got an empty disk. `export` and `history` then gave nothing for a saved span, and exited with 0.

**Cause.** Only stores and estimators remembered the stores' marks, so the site looked new.

**Fix.** There are two more witnesses. Gateways keep the stores' trails, as estimators do. Each store also leaves a marker in its site's folder, and takes a missing `coverage` file beside that marker for a lost disk. The first covers reinstalled machines, and the second covers data disks that are all empty or unmounted.

A site whose upgrade from 0.3 is unfinished has no receipts, and gets only the marker. That closes this case of B77. Its other cases stay, since nodes of 0.3 know no trails.

Concentrators are no witnesses, since a compromised one could then put a lasting doubt on every outage.

**What failed.** At first a store kept its start open to judgement for 30 s while a gateway was unheard. In an existing test that widened a later doubt to a sound window. It is now 10 s. Sending gateways every mark broke the budget of messages in calm, so they get one for each start.

**Cost.** A gateway keeps a small file. To begin an archive afresh now takes two more steps.

**What stays.** If every machine is reinstalled from bundles, nothing that ran is left to tell.

**Tests.** `tests/lab/stores/test_hidden_losses.py` has the original case, and one for each witness alone.
