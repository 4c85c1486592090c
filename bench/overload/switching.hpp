#pragma once

#include "overload/drill.hpp"

namespace meridian::bench {

// A whole scan from SCADA, ten changes a second and a split or join every 10 s, while an estimator restarts.
Limits busy_switching(DrillOptions options);

}  // namespace meridian::bench
