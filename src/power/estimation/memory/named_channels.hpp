#pragma once

#include "base/time.hpp"
#include "estimation/readings.hpp"

namespace meridian::estimation {

// No correction is this much older than the newest estimate, unless a clock has stepped.
inline constexpr Duration disorder_max = 15s;

// -1 if this model has none such.
inline grid::ChannelIndex find_channel(const grid::Model& model, const ChannelName& name) {
  const grid::StationIndex index = model.find_station(name.station);
  if (index < 0) return -1;
  const grid::Station& station = model.stations[index];
  for (int at = station.first_channel; at < station.first_channel + station.channel_count; ++at) {
    if (model.channels[at].name == name.channel) return at;
  }
  return -1;
}

// The channels [first, second) that a finding is about. It may come from outside, and be out of range.
inline std::pair<grid::ChannelIndex, grid::ChannelIndex> channels_of(const grid::Model& model,
                                                                     const Finding& finding) {
  const auto index = static_cast<std::size_t>(finding.index);
  if (finding.subject == Subject::channel && index < model.channels.size())
    return {finding.index, finding.index + 1};
  if (finding.subject != Subject::station || index >= model.stations.size()) return {};
  const grid::Station& station = model.stations[index];
  return {station.first_channel, station.first_channel + station.channel_count};
}

}  // namespace meridian::estimation
