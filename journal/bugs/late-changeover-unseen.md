# A late change of model was seen nowhere

**Found by** the project's own list of known issues.

**How it showed.** Estimators that a cut kept from a change went on with the older model, and `status` said only that estimates flow.

**Cause.** Nothing compared the models that estimates named with those that were due.

**Fix.** Each estimator reports the last timestamp of each of its last eight models. The `status` command, which has the site's changes even if the estimators don't, names each that was past its time. Estimates aren't held back for a change that they can't know of.

**Why that is no bug that can be fixed.** Estimators must go on while they are cut off from the stores, and a change must be taken while a cell is lost. To such a cell, a site with the change and one without look the same.
A lease would stop its estimates at every cut. Refusing the change would leave its estimates on the very same older model, and the other cells' too.

**Tests.** `test_status_tells_of_estimates_that_a_change_came_too_late_for`.

**Cost.** `status` builds the models of the last hour's changes.
