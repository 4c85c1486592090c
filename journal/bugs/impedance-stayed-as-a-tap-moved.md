# A transformer's impedance stayed as its tap moved

**Found by** a model testing real files.

**How it showed.** A tap on the second winding moved 12 steps under load, and the honest stations beside it were excluded. SCADA's right report of a phase shifter was listed as a disagreement.

**Cause.** The solve keeps the exported step's impedance, so a change of it turns the inner voltage. A ratio can't do that, and the turn was blamed on the stations' clocks. `/topology` compared settings that belong to two different impedances.

**Fix.** Each tap changer knows how far its steps change its impedance. The tests of turns and the circles allow for that. `/topology` works the estimated setting over to the reported step's impedance before it compares them.

**Test.** `tests/lab/estimates/test_tap_impedance.py`.

**Cost.** A small clock error behind such a transformer is missed while its tap is far from the exported step.

**Still open.** The published setting is the one that gives the right flow with the model's impedance, as readers compute flows from it. A case with no table of steps gets no allowance.
