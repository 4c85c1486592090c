# A short circuit beside a plant passed for a change of its output

**Found by** a model testing the estimate.

**How it showed.** A line was metered only at its far end from a plant. During a fault near the plant, the plant's bus stayed `unchecked`, many sigmas off.

**Cause.** A step in a bus's draw was suspected only from 1 pu. The plant fed most of this fault, so the meter saw less.

**Fix.** The bus is off by at most what the step seems to move it. So a rise of the real draw is also suspected if it is over 0.1 pu, and makes 0.02 pu across one of the bus's lines.

**What failed.** That took the onset of a large swing for a fault. So the smaller step must come between two solves, and doesn't count in a spur, where no plant can feed a fault.

**Test.** `test_a_short_circuit_leaves_no_unchecked_bus_wrong`.

**Cost.** A plant that is seen only across one long line, and that really drops by so much at once, has no value for 2 s. No count of statuses changed in six scenarios on three grids.

**Still open.** Faults on every line of four grids of 100 buses, with one bus to a station, leave 16 `unchecked` values wrong, with or without this fix. None left its loose bound.
A fault that lasts over 2 s is taken for a change of output, as no reading tells the two apart.
