#pragma once

#include <map>

#include "replica/gather/slot_readings.hpp"
#include "wire/estimate_record.hpp"

namespace meridian::estimator {

// By increasing area. A station counts in the area of its first channel's bus, if any of its channels was
// used and its frequency is one that a grid can have. An area with no such station is left out, and so is one
// that a cell has only in its halo.
class AreaFrequencies {
 public:
  explicit AreaFrequencies(const grid::Model& model);

  [[nodiscard]] std::vector<wire::AreaFrequency> of(const SlotInput& input,
                                                    const estimation::State& state) const;

 private:
  struct Member {
    grid::StationIndex station;
    grid::BusIndex bus;
    bool is_signed;
  };
  double nominal_hz_;
  std::map<std::int32_t, std::vector<Member>> areas_;
  std::vector<std::int32_t> channel_counts_;  // By station.
};

}  // namespace meridian::estimator
