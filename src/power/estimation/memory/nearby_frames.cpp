#include "estimation/memory/nearby_frames.hpp"

#include <algorithm>
#include <numeric>

namespace meridian::estimation {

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

bool NearbyFrames::has_any_near(Instant time) const {
  return std::any_of(frames_.lower_bound(time - reach_), frames_.upper_bound(time + reach_),
                     [&](const auto& frame) { return frame.first != time; });
}

std::vector<Nearby> NearbyFrames::recall(const grid::Model& model, Instant time) {
  constexpr Duration ringing_max = 1s;
  const std::vector<Place>& places = places_in(model);
  std::vector<Nearby> nearby(places.size());
  std::vector<std::size_t> wanted(places.size());
  std::iota(wanted.begin(), wanted.end(), 0);
  const auto search = [&](auto first, auto last) {
    for (; first != last && !wanted.empty(); ++first) {
      std::erase_if(wanted, [&, &frame = first->second](std::size_t at) {
        const std::size_t column = places[at].column;
        if (column >= frame.size() || !std::isfinite(frame[column].real() + frame[column].imag()))
          return false;
        nearby[at].value_pu = frame[column];
        return true;
      });
    }
  };
  search(std::reverse_iterator(frames_.lower_bound(time)),
         std::reverse_iterator(frames_.lower_bound(time - reach_)));
  search(frames_.upper_bound(time), frames_.upper_bound(time + reach_));

  // As squares. A NaN changes neither.
  std::vector<float> least(columns_.size(), INFINITY), most(columns_.size());
  for (auto at = frames_.lower_bound(time - ringing_max);
       at != frames_.end() && at->first <= time + ringing_max; ++at) {
    const Frame& frame = at->second;
    for (std::size_t column = 0; column < frame.size() && at->first != time; ++column) {
      const float squared = std::norm(frame[column]);
      least[column] = std::min(least[column], squared);
      most[column] = std::max(most[column], squared);
    }
  }
  for (std::size_t at = 0; at < places.size(); ++at) {
    nearby[at].least_pu = std::sqrt(least[places[at].column]);
    nearby[at].most_pu = std::sqrt(most[places[at].column]);
  }
  return nearby;
}

}  // namespace meridian::estimation
