#include "estimation/memory/nearby_frames.hpp"

#include <algorithm>

namespace meridian::estimation {
namespace {

bool is_reading(std::complex<float> value) { return std::isfinite(value.real() + value.imag()); }

// Written so that the compiler makes vector code of it.
[[gnu::noinline]] void take_sizes(std::span<const std::complex<float>> frame, float* __restrict least,
                                  float* __restrict most) {
  const auto* const parts = reinterpret_cast<const float*>(frame.data());
  for (std::size_t at = 0; at < frame.size(); ++at) {
    const float squared = parts[2 * at] * parts[2 * at] + parts[2 * at + 1] * parts[2 * at + 1];
    least[at] = squared < least[at] ? squared : least[at];
    most[at] = squared > most[at] ? squared : most[at];
  }
}

}  // namespace

const std::vector<NearbyFrames::Place>& NearbyFrames::places_in(const grid::Model& model) {
  constexpr std::size_t models_max = 8;
  if (const auto known = places_.find(model.hash); known != places_.end()) return known->second;
  if (places_.size() == models_max) places_.clear();
  std::vector<Place>& places = places_[model.hash];
  for (grid::ChannelIndex index = 0; index < std::ssize(model.channels); ++index) {
    const grid::Channel& channel = model.channels[index];
    if (const grid::Station& station = model.stations[channel.station]; station.is_signed()) {
      const auto column = columns_.try_emplace({station.id, channel.name}, columns_.size()).first;
      places.push_back({channel.station, index, column->second});
    }
  }
  return places;
}

// Only these columns are filled in.
NearbyFrames::Frame NearbyFrames::nearest_to(Instant time, Duration gap_min,
                                             std::vector<std::size_t> columns) const {
  Frame nearest(columns_.size(), {NAN, NAN});
  const auto search = [&](auto first, auto last) {
    for (; first != last && !columns.empty(); ++first) {
      std::erase_if(columns, [&, &frame = first->second](std::size_t column) {
        return column < frame.size() && is_reading(nearest[column] = frame[column]);
      });
    }
  };
  search(std::reverse_iterator(frames_.upper_bound(time - gap_min)),
         std::reverse_iterator(frames_.lower_bound(time - reach_)));
  search(frames_.lower_bound(time + gap_min), frames_.upper_bound(time + reach_));
  return nearest;
}

void NearbyFrames::learn(const grid::Model& model, const Readings& readings) {
  frames_.erase(frames_.begin(), frames_.lower_bound(readings.time - reach_));
  frames_.erase(frames_.upper_bound(readings.time + reach_), frames_.end());
  const std::vector<Place>& places = places_in(model);
  Frame& frame = frames_[readings.time];
  frame.resize(columns_.size(), {NAN, NAN});
  for (const Place& place : places) {
    if (!readings.stations[place.station].unusable) frame[place.column] = readings.values_pu[place.channel];
  }
}

std::vector<Nearby> NearbyFrames::recall(const grid::Model& model, const Readings& readings) {
  constexpr Duration ringing_max = 1s;
  const Instant time = readings.time;
  const std::vector<Place>& places = places_in(model);
  std::vector<std::size_t> present;
  for (const Place& place : places) {
    if (!readings.stations[place.station].unusable) present.push_back(place.column);
  }

  // As squares. A NaN changes neither.
  std::vector<float> least(columns_.size(), INFINITY), most(columns_.size());
  for (auto at = frames_.lower_bound(time - ringing_max);
       at != frames_.end() && at->first <= time + ringing_max; ++at) {
    if (at->first != time) take_sizes(at->second, least.data(), most.data());
  }
  const Frame outside = nearest_to(time, ringing_max, present);
  take_sizes(outside, least.data(), most.data());

  const Frame nearest = nearest_to(time, Duration{1}, std::move(present));
  std::vector<Nearby> nearby;
  nearby.reserve(places.size());
  for (const auto& [station, channel, column] : places) {
    nearby.push_back(is_reading(outside[column])
                         ? Nearby{nearest[column], std::sqrt(least[column]), std::sqrt(most[column])}
                         : Nearby{});
  }
  return nearby;
}

}  // namespace meridian::estimation
