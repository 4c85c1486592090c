# Sigmas ignored trips that nothing would show

**Found by** models testing the estimate and the core.

**How it showed.** One of two unmetered circuits tripped, and the bus behind stayed `unchecked`, many sigmas off. So it did when a station told of its open breaker only in skipped timestamps, and then fell silent.

**Cause.** A zero injection gave the bus its value, on the assumption that every unmetered branch was closed.

**Fix.** The sigma of a bus that no station sees covers the trip of any one branch at its zero injections that no current shows and no test would find.

An idle line that had tripped unseen also tied down a bus behind a tap changer, 18 sigmas off. That bus's sigma now covers the tap's range.

The other way was to ask the stores for each silent station's last frames. That puts a disk on the estimate's path, and does nothing for a trip that nobody reports. So the opening is still not learnt, but no claim depends on it.

**Test.** `tests/lab/estimates/test_unshown_switching.py`.

**Cost.** About 110 instructions a bus, or 1% of a check. That took the count among missing stations past its budget of 10,400, which is now 10,700.

**Still open.** The widening stops at 0.04 pu, so it covers a move of 0.2 pu.
