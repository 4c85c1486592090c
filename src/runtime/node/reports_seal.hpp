#pragma once

#include "base/codec.hpp"

namespace meridian::node {

// A store's promise: what it has shown of SCADA's reports, up to this place in this life, is all that it will
// ever say of these times. See logbook/report_timeline.hpp.
struct ReportsSeal {
  std::uint64_t life = 0, place = 0;  // A life of 0 promises nothing.
  Instant from{}, until{};
  MERIDIAN_FIELDS(life, place, from, until)
};

}  // namespace meridian::node
