#pragma once

#include "c37118/data.hpp"

namespace meridian::agent {

struct DraftChannel {
  std::string name;
  bool is_current = false;
  Complex value{};  // Volts or amperes, at one moment.

  bool operator==(const DraftChannel& other) const {
    return name == other.name && is_current == other.is_current;
  }
};

// The channels that give a device's positive sequence, which is what the estimate is of: its own phasors of
// that, and sums of three phases. Only CFG-3 says which phasor is what, so otherwise labels and values tell.
std::vector<DraftChannel> draft_channels(const c37118::Pmu& pmu, const c37118::PmuData& data);

}  // namespace meridian::agent
