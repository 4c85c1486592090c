# `plan` called buses observable that never got a value

**Found by** a model testing as a power engineer, on Svedala and case300.

**Cause.** The planner tested whether the equations determine a bus. The estimator also withholds a value that they determine too roughly.

**Fix.** The estimator solves each placement, and a station is added that sees each live bus without a value, until none is left.

**Cost.** Such plans have more stations, and are no longer proved to be the fewest.

**Test.** `test_every_bus_that_a_plan_calls_observable_gets_a_value` fails without the fix.
