# `plan` called buses observable that never got a value

**Found by** a model testing as a power engineer, on Svedala and case300.

**Cause.** The planner tested whether the equations determine a bus. The estimator also withholds a value that they determine too roughly.

**Fix.** The estimator solves each placement, and a station is added that sees each live bus without a value, until none is left. If a placement without zero injections then has fewer stations, the plan takes that one.

**Cost.** Such plans have more stations, and are no longer proved to be the fewest. With a station for each bus, IEEE 30, 57, 118 and 300 go from 7, 11, 28 and 68 stations to 10, 15, 32 and 87. The first three old plans left 2, 4 and 5 buses dark. The placement is searched for twice.

**Tried.** Solving one model of all candidates with the unchosen ones missing. That added 18 stations to IEEE 300 even without zero injections. The first fix had no second search, and took 33 and 88 stations for IEEE 118 and 300: more than with no zero injection at all. We missed that, because the test of the public cases was skipped for want of their files.

**Test.** `test_every_bus_that_a_plan_calls_observable_gets_a_value` fails without the fix.
