# A switch, even a released one, opened another circuit

**Found by** a model testing the operator's tools.

**How it showed.** A line was switched open, a model added its successor, and another dropped it: the new line was open. So was the remaining twin if a waiting model dropped the other, and a new line that was listed above two twins.

**Cause.** Each setting was mapped straight from its own model to the last. Doubt was sought only at an activation's own slot. Twins went by row number, whatever that row held.

**Fix.** `MeantBranch` follows its circuit through each model in turn, unless the first and last have the same circuits there. One that has gone comes back only with its own impedance. Twins keep their order. Admission looks for doubt
at every later model and setting.

**What failed.** The first version took a sibling that came back for a new impedance of the switched circuit; an existing test showed that, and former siblings are now remembered. A tester then found two new bugs. A twin with a corrected impedance counted as a former sibling, which lost the switch after a rollback.
And a switch that named no circuit ended all earlier ones between its buses, to keep old models packed, though other models had other circuits there; that shortcut is gone.

**Tests.** Seven more in `site/branch_settings_test.cpp`. `ASwitchStaysWhenCircuitsAreAdded` went from two equal circuits to one of another impedance above the other, which now reads as an edit of the first; it has a model between them that tells the two apart.

**Cost.** Loading a site unpacks each model on which a switch was ever set, and all later ones if its circuits have changed since. A switch can be refused until its release is scheduled.
