#include "estimation/memory/nearby_frames.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "estimation/limits.hpp"
#include "estimation/memory/repeats.hpp"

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

std::size_t NearbyFrames::column_of(const grid::Model& model, grid::ChannelIndex channel,
                                    std::size_t addend) {
  const grid::Channel& row = model.channels[channel];
  return columns_.try_emplace(Name{model.stations[row.station].id, row.name, addend}, columns_.size())
      .first->second;
}

std::vector<NearbyFrames::Place>& NearbyFrames::places_in(const grid::Model& model) {
  constexpr std::size_t models_max = 8;
  if (const auto known = places_.find(model.hash); known != places_.end()) return known->second;
  if (places_.size() == models_max) places_.clear();
  std::vector<Place>& places = places_[model.hash];
  for (grid::ChannelIndex index = 0; index < std::ssize(model.channels); ++index) {
    const grid::StationIndex station = model.channels[index].station;
    if (model.stations[station].is_signed())
      places.push_back({station, index, column_of(model, index, 0), {}});
  }
  return places;
}

std::vector<NearbyFrames::Phasor> NearbyFrames::phasors_in(const grid::Model& model,
                                                           const Readings& readings) {
  std::vector<Place>& places = places_in(model);
  std::vector<Phasor> phasors;
  phasors.reserve(places.size() + readings.addends.size());
  const auto add = [&](const Place& place, std::size_t column, Complex value_pu) {
    if (!readings.stations[place.station].unusable)
      phasors.push_back({&place, column, std::complex<float>(value_pu)});
  };
  for (const Place& place : places) add(place, place.column, readings.values_pu[place.channel]);
  for (auto addend = readings.addends.begin(); addend != readings.addends.end();) {
    const auto place = std::ranges::lower_bound(places, addend->channel, {}, &Place::channel);
    MERIDIAN_CHECK(place != places.end() && place->channel == addend->channel);
    std::vector<std::size_t>& columns = place->addend_columns;
    for (std::size_t at = 0; addend != readings.addends.end() && addend->channel == place->channel;
         ++at, ++addend) {
      if (at == columns.size()) columns.push_back(column_of(model, place->channel, at + 1));
      add(*place, columns[at], addend->value_pu);
    }
  }
  return phasors;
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
  const std::vector<Phasor> phasors = phasors_in(model, readings);
  Frame& frame = frames_[readings.time];
  frame.resize(columns_.size(), {NAN, NAN});
  for (const Phasor& phasor : phasors) frame[phasor.column] = phasor.value_pu;
}

std::optional<UnmovedChannel::Stillness> NearbyFrames::stillness_of(const Phasor& phasor, Instant time,
                                                                    const Earlier& earlier, Duration gap_max,
                                                                    bool is_integer) const {
  using enum UnmovedChannel::Stillness;
  const auto next_reading = [&](const Earlier& from) {
    return std::find_if(from, frames_.rend(), [&](const auto& entry) {
      return phasor.column < entry.second.size() && is_reading(entry.second[phasor.column]);
    });
  };
  const auto reads = [&](const Earlier& entry, std::complex<float> value_pu) {
    return entry != frames_.rend() && entry->second[phasor.column] == value_pu;
  };
  Earlier at = next_reading(earlier);
  if (at == frames_.rend()) return undecided;
  if (!reads(at, phasor.value_pu))
    return time - at->first > gap_max ? std::optional(undecided) : std::nullopt;

  for (; reads(at, phasor.value_pu); at = next_reading(std::next(at))) {
    if (time - at->first >= rounded_repeat_max) return lasting;
  }
  if (is_integer) return undecided;
  // A float may have been rounded on its way, and then it repeats now and again.
  int changes = 0;
  for (; at != frames_.rend() && changes < lively_run; ++changes) {
    const std::complex<float> value_pu = at->second[phasor.column];
    at = next_reading(std::next(at));
    if (reads(at, value_pu)) return undecided;
  }
  return changes == lively_run ? stopped : changes == 0 ? lasting : undecided;
}

std::vector<UnmovedChannel> NearbyFrames::find_unmoved(const grid::Model& model, const Readings& readings,
                                                       SlotRate site_rate) {
  // A phasor may have frozen at any time since it was last read, so an old reading shows nothing. Replicas
  // that take turns each read at least one of a station's frames in five.
  constexpr int gap_frames_max = 10;
  std::map<grid::ChannelIndex, UnmovedChannel::Stillness> found;
  const Earlier earlier(frames_.lower_bound(readings.time));
  for (const Phasor& phasor : phasors_in(model, readings)) {
    if (!(std::norm(phasor.value_pu) > square(still_reading_max_pu))) continue;
    const grid::StationIndex station = phasor.place->station;
    const int own_rate = model.stations[station].rate;
    const Duration gap_max = gap_frames_max * Duration(1s) / (own_rate > 0 ? own_rate : site_rate.per_second);
    if (const auto stillness =
            stillness_of(phasor, readings.time, earlier, gap_max, readings.stations[station].sends_integers))
      found[phasor.place->channel] = std::max(found[phasor.place->channel], *stillness);
  }
  std::vector<UnmovedChannel> unmoved;
  unmoved.reserve(found.size());
  for (const auto& [channel, stillness] : found) unmoved.push_back({channel, stillness});
  return unmoved;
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
  for (const Place& place : places) {
    const std::size_t column = place.column;
    nearby.push_back(is_reading(outside[column])
                         ? Nearby{nearest[column], std::sqrt(least[column]), std::sqrt(most[column])}
                         : Nearby{});
  }
  return nearby;
}

}  // namespace meridian::estimation
