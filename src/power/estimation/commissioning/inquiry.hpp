#pragma once

#include "estimation/commissioning/misfit.hpp"
#include "estimation/commissioning/wiring_faults.hpp"

namespace meridian::estimation {

// The faults that the readings in use show. They are left mended, and with all that is in doubt left out.
std::vector<WiringFault> inquire(Misfit& misfit);

}  // namespace meridian::estimation
