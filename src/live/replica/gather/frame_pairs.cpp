#include "replica/gather/frame_pairs.hpp"

#include <algorithm>

namespace meridian::estimator {

FramePairs::Progress FramePairs::add_proved(SignedFrame frame) {
  const grid::StationIndex index = frame.station;
  Station& station = stations_[index];
  if (frame.is_predecessor) {
    // Each is genuine, so one for each configuration will do.
    if (std::ranges::count(station.proved, frame.configuration_hash(), &SignedFrame::configuration_hash) == 0)
      station.proved.push_back(std::move(frame));
  } else if (!station.frame) {
    station.frame = std::move(frame);
  }
  return match(index);
}

FramePairs::Progress FramePairs::add_chained(SignedFrame predecessor) {
  const grid::StationIndex index = predecessor.station;
  stations_[index].chained.push_back(std::move(predecessor));
  return match(index);
}

FramePairs::Progress FramePairs::match(grid::StationIndex index) {
  Station& station = stations_[index];
  if (!station.frame) return {};
  const Digest& configuration = station.frame->configuration_hash();
  const auto pair_with = [&](SignedFrame& predecessor) {
    Progress progress{std::pair(std::move(*station.frame), std::move(predecessor))};
    stations_.erase(index);
    return progress;
  };
  for (SignedFrame& one : station.proved) {
    if (one.configuration_hash() == configuration) return pair_with(one);
  }
  for (SignedFrame& one : station.chained) {
    if (one.configuration_hash() == configuration &&
        frames::Verifier::links_to(station.frame->record().proof, one.decoder->configuration(), one.record()))
      return pair_with(one);
  }
  return {.to_check = std::exchange(station.chained, {})};
}

}  // namespace meridian::estimator
