#pragma once

#include "overload/drill.hpp"

namespace meridian::bench {

// Each kind of trouble by its name: it makes a site, strikes it, and says how it fared.
const std::map<std::string, Limits (*)(DrillOptions)>& rows();

}  // namespace meridian::bench
