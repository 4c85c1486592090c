# A phase shifter's right report was listed as a disagreement

**Found by** a model testing with real files.

**Cause.** An estimate has the shift that gives the flow through the model's reactance. `/topology` compared it with the reported step's shift, though that step has another reactance.

**Fix.** The step is first turned into the setting that gives the same flow through the model's reactance. It costs nothing.

**What is left.** The estimator still keeps the exported impedance, which can get stations excluded beside a tap on a second winding.

**Test.** `test_a_phase_shifters_report_is_judged_with_its_steps_own_reactance` fails without the fix.
