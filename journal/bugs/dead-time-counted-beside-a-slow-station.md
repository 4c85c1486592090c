# A line's dead time made a short circuit pass for a load

**Found by** a model testing [the fix that caused it](island-late-among-slow-stations.md).

**How it showed.** A line was reclosed twice onto a short circuit, and its far bus had only a silent slow PMU. In the third shot that bus was `unchecked`, and 0.11 pu off.

**Cause.** A step that lasts for 2 s is taken for a load. Time with no value counted towards that whenever a slow station wasn't due, even if a fast meter showed the line dead.

**Fix.** Such time counts only while no meter of the bus is heard.

**Test.** `test_reclosing_onto_a_short_circuit_beside_a_slow_station_leaves_no_bus_wrong` fails without the fix.

**Cost.** Where a fast meter is heard but gives the bus no value, a leap of its load is doubted for as long as before that earlier fix.
