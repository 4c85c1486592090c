#pragma once

#include <unordered_map>

#include "c37118/data.hpp"
#include "client/record.hpp"
#include "grid/model.hpp"

namespace meridian::output {

// One C37.118 stream in which each chosen bus is a station, with its voltage, and its sigma and bound as
// analog values. A bus below the chosen status, and every bus of a skip, is marked invalid and has no value.
class VirtualStations {
 public:
  static constexpr std::size_t buses_max = 700;  // What a configuration frame has room for.

  // The worst that still passes. An area's frequency is as doubtful as the most doubtful bus that measured
  // it.
  struct LeastStatus {
    estimation::BusStatus voltage{};
    estimation::BusStatus frequency{};
  };

  // Stations are numbered from `first_id`. Throws Error for a bus that the model lacks.
  VirtualStations(const grid::Model& model, std::span<const std::int32_t> bus_numbers, std::uint16_t first_id,
                  int frames_per_second, LeastStatus least_status);

  [[nodiscard]] const c37118::Configuration& configuration() const { return configuration_; }

  // The frame lasts until the next call. Without the estimate's model its volts aren't known, so all is
  // invalid. A model with another nominal frequency changes the configuration.
  ByteView frame_for(const client::Estimate& estimate, const grid::ModelPtr& model);
  ByteView frame_for(const client::Skipped& skipped);

 private:
  struct Bus {
    std::size_t position = 0;  // Among the stream's stations.
    double base_volts = 0;
    std::int32_t area = 0;
  };

  void adopt(const grid::Model& model);
  void invalidate_all();
  ByteView encode(Instant time);

  c37118::Configuration configuration_;
  LeastStatus least_status_;
  Digest model_{};
  std::unordered_map<std::int32_t, Bus> by_number_;
  std::vector<c37118::PmuData> blocks_;
  Bytes frame_;
};

}  // namespace meridian::output
