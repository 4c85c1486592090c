#pragma once

#include <map>

#include "replica/gather/slot_readings.hpp"
#include "replica/solve/synchronous_islands.hpp"
#include "wire/estimate_record.hpp"

namespace meridian::estimator {

// By increasing area. A station counts in the area of its first channel's bus, if any of its channels was
// used and its frequency is one that a grid can have. An area with no such station is left out, and so is one
// that a cell has only in its halo.
class AreaFrequencies {
 public:
  struct Member {
    grid::StationIndex station;
    grid::BusIndex bus;
    bool is_signed;
  };

  explicit AreaFrequencies(const grid::Model& model);  // The model must outlive it.

  [[nodiscard]] wire::Frequencies of(const SlotInput& input, const estimation::State& state);

 private:
  struct Area {
    std::vector<Member> members;
    std::vector<Member> heard;          // Those that count at this timestamp.
    std::vector<grid::BusIndex> buses;  // The cell's own.
  };

  void split(const SynchronousIslands::Labels& labels, const SlotInput& input, const estimation::State& state,
             wire::Frequencies& frequencies) const;

  const grid::Model& model_;
  std::map<std::int32_t, Area> areas_;
  std::vector<std::int32_t> channel_counts_;  // By station.
  SynchronousIslands islands_;
};

}  // namespace meridian::estimator
