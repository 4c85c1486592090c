# A load of 0 MW was taken for no load

**Found by** a model testing with real files, and the battery by one testing values.

**How it showed.** Honest loads were flagged as impossible, honest stations were excluded, and forged ones put buses outside their loose bounds.

| Cause | Fix |
|---|---|
| A load of exactly 0 got limits of 0 to 0. | From revision 0.5 it may draw as much as the largest load at its voltage, and anything in a case with no loads. Beside a generator it may grow like a small load. |
| A generator's feeder made a bus with such a load a zero injection. | The importers note that a load is listed, and grid.m keeps that. |
| An unsolved SV file's flows of zero replaced the SSH file's loads. | Flows count only beside solved voltages. |
| `SvInjection` wasn't read. | It becomes a load. |
| A row of limits.csv stayed at the bus that its load had left for a feeder. | Each part gets what the row leaves it. Moving the row would be wrong if it stood for a battery at the bus. |
| A source that only limits.csv gives didn't keep a bus from being called dead. | From revision 0.5 it does. |

**Cost.** Loose bounds are wider near idle loads.

**Tried.** Letting every plant's bus gain a small load. An attacker then reached only 45 to 47% of the generated grid's loose bounds, where a test asks for half.

A stored model of buses and branches forgets an idle load beside a generator. So every such bus may now have a small load, except a machine's own terminals, whose loose bound has room for its auxiliaries anyway. `test_a_load_of_0_mw_beside_a_small_generator_may_start` fails without that.

A generator's feeder that was added to such a model's exported grid.m still made that bus a zero injection. So an export now marks every generator's bus as one that may have a load, which changes no hash. A bus that really has none then needs a row in limits.csv to be a zero injection. `test_a_generators_feeder_leaves_an_idle_load_at_its_bus[site]` fails without that.

**Tests.** The first five of `tests/lab/estimates/test_equipment.py`, `test_an_injection_that_only_the_sv_file_has_is_read` and `test_a_bus_with_a_battery_is_not_called_dead` fail without the fixes.
