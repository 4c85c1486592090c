#include "estimation/memory/nearby_frames.hpp"

#include <algorithm>

namespace meridian::estimation {
namespace {

bool is_reading(std::complex<float> value) { return std::isfinite(value.real() + value.imag()); }

// A NaN changes neither. The columns are padded to whole vectors.
constexpr std::size_t columns_at_once = 4;
void take_sizes(std::span<const float> sizes, float* least, float* most) {
  using Floats =
      float __attribute__((vector_size(columns_at_once * sizeof(float)), aligned(alignof(float)), may_alias));
  for (std::size_t at = 0; at < sizes.size(); at += columns_at_once) {
    const Floats size = *reinterpret_cast<const Floats*>(&sizes[at]);
    Floats &low = *reinterpret_cast<Floats*>(least + at), &high = *reinterpret_cast<Floats*>(most + at);
    low = size < low ? size : low;
    high = size > high ? size : high;
  }
}

std::size_t padded(std::size_t columns) {
  return (columns + columns_at_once - 1) / columns_at_once * columns_at_once;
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

// Calls `found(column, frame)` for each of these columns that has a value within reach.
void NearbyFrames::find_nearest(Instant time, Duration gap_min, std::vector<std::uint32_t> columns,
                                const auto& found) const {
  const auto search = [&](auto first, auto last) {
    for (; first != last && !columns.empty(); ++first) {
      std::erase_if(columns, [&, &frame = first->second](std::uint32_t column) {
        if (column >= frame.values.size() || !is_reading(frame.values[column])) return false;
        found(column, frame);
        return true;
      });
    }
  };
  search(std::reverse_iterator(frames_.upper_bound(time - gap_min)),
         std::reverse_iterator(frames_.lower_bound(time - reach_)));
  search(frames_.lower_bound(time + gap_min), frames_.upper_bound(time + reach_));
}

void NearbyFrames::learn(const grid::Model& model, const Readings& readings) {
  frames_.erase(frames_.begin(), frames_.lower_bound(readings.time - reach_));
  frames_.erase(frames_.upper_bound(readings.time + reach_), frames_.end());
  const std::vector<Place>& places = places_in(model);
  Frame& frame = frames_[readings.time];
  frame.values.resize(columns_.size(), {NAN, NAN});
  frame.sizes.resize(padded(columns_.size()), NAN);
  for (const Place& place : places) {
    if (readings.stations[place.station].unusable) continue;
    const std::complex<float> value = frame.values[place.column] = readings.values_pu[place.channel];
    frame.sizes[place.column] = std::sqrt(value.real() * value.real() + value.imag() * value.imag());
  }
}

std::vector<Nearby> NearbyFrames::recall(const grid::Model& model, const Readings& readings) {
  constexpr Duration ringing_max = 1s;
  const Instant time = readings.time;
  const std::vector<Place>& places = places_in(model);
  std::vector<std::uint32_t> present;
  present.reserve(places.size());
  for (const Place& place : places) {
    if (!readings.stations[place.station].unusable) present.push_back(place.column);
  }

  std::vector<float> least(padded(columns_.size()), INFINITY), most(least.size());
  for (auto at = frames_.lower_bound(time - ringing_max);
       at != frames_.end() && at->first <= time + ringing_max; ++at) {
    if (at->first != time) take_sizes(at->second.sizes, least.data(), most.data());
  }
  std::vector<float> outside(least.size(), NAN);
  find_nearest(time, ringing_max, present,
               [&](std::uint32_t column, const Frame& frame) { outside[column] = frame.sizes[column]; });
  take_sizes(outside, least.data(), most.data());

  Values nearest(columns_.size());
  find_nearest(time, Duration{1}, std::move(present),
               [&](std::uint32_t column, const Frame& frame) { nearest[column] = frame.values[column]; });
  std::vector<Nearby> nearby(places.size());
  for (std::size_t at = 0; at < places.size(); ++at) {
    const std::uint32_t column = places[at].column;
    if (!std::isnan(outside[column])) nearby[at] = {nearest[column], least[column], most[column]};
  }
  return nearby;
}

}  // namespace meridian::estimation
