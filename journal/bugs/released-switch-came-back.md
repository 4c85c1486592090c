# A released switch came back with an earlier model

**Found by** a model testing the core.

**How it showed.** A circuit was switched open, a model corrected its impedance, the switch was released, and another model turned the two circuits' rows round. When the first model was activated again, the circuit was open.

**Cause.** A setting and its release were followed through the models separately. The setting was back among its own circuits, and the release had lost its way.

**Fix.** A release ends the settings that are on its circuit in the model that its author saw, and they are followed no further.

**Test.** `SetBranches.AReleasedSwitchStaysSoWhenAModelOfBeforeAnEditComesBack`, which fails without the fix.

**Cost.** Loading a site also unpacks the models between a setting and a later release at its bus.
