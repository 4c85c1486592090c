# A later model changed what a switch or tap meant

**Found by** a model testing the operator's tools, and one writing tests of known issues.

**How it showed.** `switch 3 4 open` lapsed when a model added a second circuit, and moved to the other circuit when its own was dropped. A tap changed sides when the transformer was listed from its other end.

**Cause.** The name was looked up afresh in each model. An empty circuit had become ambiguous, MATPOWER numbers circuits by row, and a ratio is of the from side.

**Fix.** `BranchSettings` takes what the name meant in the model that its author saw, and finds that branch in the later one: by name, or by impedance where numbers go by rows. If two equal circuits become one, nothing tells which is left,
and the activation is refused. Guessing that the open one went would be wrong for a RAW case that drops circuit 2. Archived estimates name models by hash, so the old rule stays for steps from before the upgrade.
A new action to mark the rule was rejected: agents of 0.2 read changes from their bundles, and pass over one with an unknown action.

**Tests.** `site/branch_settings_test.cpp`, and three tests in `lab/operating/test_models.py`. The test of a dropped circuit had two equal ones, which is now refused; it has unequal ones, and the unit test has the refusal.

**Cost.** Loading a site unpacks each model on which a tap or a named circuit was set.
