# Zero currents darkened a third of the grid

Found by a model testing the estimate. A tenth of the stations sent true voltages and no current. At first 876 of 2,918 buses had no value, and then 38, with 106 honest channels excluded.

Each zero was taken for a trip before any test. Hundreds of trips are a grid that is falling apart, so the rules for islands doubted everything near them.

An unsigned station with a live voltage and no current at all is now excluded first, once three such are contradicted from the other end of a line. No real event does that. It loses 0 buses at first and 1 later,
with 3 honest channels excluded. Two other seeds, one with 3% of the stations, lost none.

Excluding every such station would be wrong, as a substation whose load has tripped reads the same. That one is now excluded too while others lie. Stations that zero only some of their currents still go the old way.

`test_zero_currents_darken_no_bus_that_honest_stations_determine` fails without the fix.
