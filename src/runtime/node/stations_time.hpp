#pragma once

#include "base/time.hpp"

namespace meridian::node {

// What most stations' stamps show of the cluster's time. Their clocks are set by satellites, and so are a
// witness that shares no fault with the machines' time service.
struct StationsTime {
  enum class Is : std::uint8_t {
    the_same,  // Their frames come in time, so it is within `doubt` of the cluster's.
    earlier,   // Their frames come late. The network may be to blame.
    later,     // Their frames come before their time, which no delay explains.
    far_off,   // To either side.
  };

  Is is = Is::the_same;
  Duration doubt{};
};

}  // namespace meridian::node
