# Some tables dropped unknown columns in silence

**Found by** a model testing with real files: `High (pu)` in alarms.csv set no limit.

**Cause.** Each table's reader had to ask for the warning, and those of alarms, places, cells, machines and readings didn't.

**Fix.** The CSV reader itself warns as it reads its first row. It costs nothing.

**Tests.** `test_an_unknown_column_of_the_alarm_limits_is_named` and `test_an_unknown_column_of_the_places_is_named` fail without the fix.
