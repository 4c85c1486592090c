#pragma once

#include "c37118/samples.hpp"
#include "frames/station_configuration.hpp"
#include "site/in_memory.hpp"

namespace meridian::testing {

// Stations with ids from 1, each at a 230 kV bus of a ring, with the channels and bits of sample_pmu.
inline grid::Model sample_model(const std::vector<grid::Signing>& signings) {
  grid::Model model;
  const auto count = static_cast<int>(signings.size());
  for (int i = 0; i <= count; ++i) {
    model.network.buses.push_back({.number = i + 1, .base_kv = 230, .substation = i});
    model.network.branches.push_back(
        {.from = i, .to = (i + 1) % (count + 1), .circuit = std::to_string(i), .impedance_pu = {0.01, 0.1}});
  }
  for (int i = 0; i < count; ++i) {
    model.stations.push_back({.id = static_cast<StationId>(i + 1), .signing = signings[i]});
    model.channels.push_back({.station = i, .name = "V", .bus = i});
    model.channels.push_back(
        {.station = i, .name = "I", .kind = grid::ChannelKind::current, .bus = i, .branch = i});
    model.breakers.push_back({.station = i, .bit_name = "B2", .branch = i});
  }
  return model;
}

inline frames::ConfigurationPtr configuration_of(const c37118::Configuration& stream) {
  return frames::parse_configuration(stream.stream_id, c37118::encode_configuration(stream));
}

}  // namespace meridian::testing
