# A rollback or activation undid `upgrade` and `regroup`, or dropped an order

Found by models testing the operator's tools and switching. A rollback undid `roster regroup`, or the `pmu=` that `upgrade` had added, in place of the unwanted model. So did activating a model that was staged earlier. Some stations then stopped being archived. A new RAW file that listed a line from its other end dropped a Saved order without a word.

The plan took every edit with no roster action beside it for the operator's. Repeating an edit left out addresses, and the check at activation covered only `push://` devices. An order by name held only where its mRID was, and nothing checked a model for it.

Each edit already records its purpose in its staged name, so the plan now reads that, for old changes too. A rollback passes over the system's edits and repeats them, addresses included. An activation that would undo one is refused, also for an old export that was staged afterwards. Every step of an activation or rollback is checked against the orders by name, and every new order against the models that wait.

I considered repeating the edits in a model that is activated, but then the model in force wouldn't be the one that was staged and tried. The cost is those refusals: equipment that is really gone must be released before its model goes in. Edits are still worked out from the models around them. Two commands that race aren't checked against each other, and SCADA's report for a line whose id changes is still lost.

`NoRollbackOrActivationUndoesTheSystemsEdits` and `test_a_model_that_lacks_an_ordered_switch_is_refused` fail without the fix.
