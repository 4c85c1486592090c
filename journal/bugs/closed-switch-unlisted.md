# `model list` hid a switch that was set as the model has it

**Found by** a model testing the operator's tools.

**How it showed.** A line was switched `closed` after an outage. Nothing listed that, and it overrode a later model that had the line out of service.

**Cause.** The list was the difference between the staged model and the one in force.

**Fix.** It also has each switch and tap that is set and makes no difference.

**Test.** `test_model_list_shows_a_switch_that_is_set_as_the_model_has_it`.

**Cost.** None.
