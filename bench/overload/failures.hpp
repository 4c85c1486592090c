#pragma once

// Two ordinary failures at once, on a site that is laid out as five machines in three zones.

#include "overload/drill.hpp"

namespace meridian::bench {

Limits all_stall(DrillOptions options);
Limits two_machines(DrillOptions options);
Limits zone_after_flap(DrillOptions options);
Limits disk_and_zone(DrillOptions options);
Limits all_disks(DrillOptions options);
Limits model_in_storm(DrillOptions options);

}  // namespace meridian::bench
