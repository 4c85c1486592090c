# `plan` called buses observable that never got a value

**Found by** a model testing as a power engineer, on Svedala and case300.

**Cause.** The planner tested whether the equations determine a bus. The estimator also withholds a value that they determine too roughly.

**Fix.** The estimator solves each placement, and a station is added that sees each live bus without a value, until none is left.

**Cost.** Such plans have more stations, and are no longer proved to be the fewest. With a station for each bus, IEEE 30, 57 and 118 go from 7, 11 and 28 stations to 10, 15 and 33. The old plans left 2, 4 and 5 buses dark. Planning without zero injections can then be better, as it needs 32 for IEEE 118.

**Tried.** Solving one model of all candidates with the unchosen ones missing. That added 18 stations to IEEE 300 even without zero injections.

**Test.** `test_every_bus_that_a_plan_calls_observable_gets_a_value` fails without the fix.
