#pragma once

#include <map>

#include "base/team.hpp"
#include "replica/gather/slot_readings.hpp"
#include "replica/solve/synchronous_islands.hpp"
#include "wire/estimate_record.hpp"

namespace meridian::estimator {

// By increasing area. A station counts where the estimate used a live voltage of its own, if its frequency is
// one that a grid can have. An area with no such station is left out, and so is one that a cell has only in
// its halo.
class AreaFrequencies {
 public:
  // A station that counts at one timestamp.
  struct Voice {
    grid::BusIndex bus;
    estimation::BusStatus status;  // The best that its word can earn.
    StationFrequency says;
    bool is_signed;
    std::int32_t speaker;  // The same for stations that one concentrator could have forged together.
  };

  // The model must outlive it. Its states must have been solved with this structure.
  explicit AreaFrequencies(const grid::Model& model, const grid::Structure& structure = {});

  [[nodiscard]] wire::Frequencies of(const SlotInput& input, const estimation::State& state, Team& team);
  [[nodiscard]] wire::Frequencies of(const SlotInput& input, const estimation::State& state) {
    Team alone(1);
    return of(input, state, alone);
  }

 private:
  struct Sensor {
    grid::ChannelIndex channel;
    grid::BusIndex bus;
  };
  struct Area {
    std::vector<Voice> heard;
    std::vector<grid::BusIndex> buses;   // The cell's own.
    std::vector<grid::BusIndex> shared;  // Those and the halo's, if another cell has some of the area.
  };

  [[nodiscard]] std::vector<Voice> hear(const SlotInput& input, const estimation::State& state,
                                        const std::vector<bool>& used,
                                        const std::vector<std::int32_t>& labels, Team& team) const;
  void split(const SynchronousIslands::Partition& partition, std::span<const Voice> voices,
             const estimation::State& state, wire::Frequencies& frequencies) const;

  const grid::Model& model_;
  std::vector<std::vector<Sensor>> voltages_;      // By station.
  std::vector<std::int32_t> numbers_, bus_areas_;  // By bus, and then by section.
  std::map<std::int32_t, Area> areas_;
  SynchronousIslands islands_;
};

}  // namespace meridian::estimator
