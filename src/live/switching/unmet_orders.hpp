#pragma once

#include "site/site.hpp"

namespace meridian::switching {

// The names of the switches that SCADA reports open, and that still cut off a branch which the operator has
// ordered closed by that slot. It asks the stores, as the folder's user, and blocks for up to a few seconds.
std::vector<std::string> switches_against_orders(const site::SitePtr& site, Slot slot);

}  // namespace meridian::switching
