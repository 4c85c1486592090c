# Lists of concentrators shared zones and machines

**Found by** a model testing the operator's tools.

**How it showed.** After `roster add concentrator`, 3 of 58 stations had both paths in one zone, and 94 of 179 estimates lacked stations when that zone froze.
With 7, 8 or 13 concentrators on five machines, `init` put some stations' whole list on two, and those stayed dark when both were lost.

**Cause.** `add_to_paths` looked only at machines. `assign_paths` looked at machines and zones for the second place, and at neither for the spares.

**Fix.** A newcomer takes no path that would then share a zone with the other. Where a list is completed, or a concentrator removed, a spare on a third machine is added.

**Tests.** `Rebalance.ANewConcentratorPutsNoStationsPathsIntoOneZone` and `Paths.EveryStationsConcentratorsOutliveTwoMachines`. Both fail without the fix.

**What is left.** Lists that were written by hand or by an earlier release stay as they are. The changelog has the step.
