#pragma once

#include <map>

#include "estimation/readings.hpp"

namespace meridian::estimation {

// Keeps what signed stations read at the timestamps that were solved lately, of any model and in any order.
// One frame can't show that its meter's window straddles a switching. Another beside it can.
class NearbyFrames {
 public:
  explicit NearbyFrames(Duration reach) : reach_(reach) {}

  void learn(const grid::Model& model, const Readings& readings);
  // Remembered::nearby for this timestamp. Each value is from the last before it that has a value, or
  // else the first after.
  [[nodiscard]] std::vector<Nearby> recall(const grid::Model& model, const Readings& readings);

 private:
  using Name = std::pair<StationId, std::string>;  // It outlasts a model.
  struct Place {
    grid::StationIndex station;
    grid::ChannelIndex channel;
    std::uint32_t column;
  };
  using Values = std::vector<std::complex<float>>;  // By column. NaN for no value.
  struct Frame {
    Values values;
    std::vector<float> sizes;  // Of those. Each is needed at dozens of timestamps.
  };

  const std::vector<Place>& places_in(const grid::Model& model);
  void find_nearest(Instant time, Duration gap_min, std::vector<std::uint32_t> columns,
                    const auto& found) const;

  Duration reach_;
  std::map<Name, std::uint32_t> columns_;
  std::map<Digest, std::vector<Place>> places_;
  std::map<Instant, Frame> frames_;
};

}  // namespace meridian::estimation
