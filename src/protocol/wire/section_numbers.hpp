#pragma once

#include "base/bytes.hpp"

namespace meridian::wire {

// What a section of an estimate codes. With its layout, that gives the section's exact bytes again.
struct SectionNumbers {
  Bytes lead;                         // Its bytes before the codes.
  std::vector<std::uint32_t> values;  // Column after column. Signed ones are in two's complement.
};

}  // namespace meridian::wire
