#pragma once

#include <optional>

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
    // For an estimator that has just started: they, or else the other estimators' clocks, give no ground to
    // doubt its time.
    unopposed,
  };

  Is is = Is::the_same;
  Duration doubt{};
  // Their time less the cluster's, as far as stamps show. It is less still by the frames' delay. Nothing if
  // it isn't known.
  std::optional<Duration> lead = 0us;
  bool has_witness = true;  // An unopposed time has none if no station sends.
};

}  // namespace meridian::node
