#include "estimation/memory/signed_motion.hpp"

#include <numbers>
#include <set>

#include "estimation/limits.hpp"
#include "estimation/memory/named_channels.hpp"
#include "estimation/memory/repeats.hpp"

namespace meridian::estimation {
namespace {

using Stillness = UnmovedChannel::Stillness;
using Entry = SignedMotion::Frames::const_reverse_iterator;

constexpr double turn_rad = 2 * std::numbers::pi;

double seconds_between(const Entry& later, const Entry& earlier) {
  return std::chrono::duration<double>(later->first - earlier->first).count();
}

// One station's frames, from the one that is judged backwards.
class Trail {
 public:
  Trail(const SignedMotion::Frames& frames, Instant time, std::span<const grid::Channel> channels)
      : now_(frames.rbegin()->first == time ? frames.end() : frames.upper_bound(time)),
        end_(frames.rend()),
        channels_(channels) {}

  [[nodiscard]] std::size_t size() const { return now_->second.phasors_pu.size(); }
  [[nodiscard]] bool is_live(std::size_t phasor) const {
    return std::norm(value(now_, phasor)) > square(still_reading_max_pu);
  }
  [[nodiscard]] bool repeats(std::size_t phasor) const {
    return value(now_, phasor) == value(std::next(now_), phasor);
  }
  [[nodiscard]] bool has_changed(std::size_t phasor) const {
    return std::norm(value(now_, phasor) - value(std::next(now_), phasor)) > 0;
  }
  [[nodiscard]] bool was_read_since(Instant time) const {
    return std::next(now_) != end_ && std::next(now_)->first >= time;
  }
  // Its present value was first read after a longer pause than this.
  [[nodiscard]] bool follows_gap(std::size_t phasor, Duration pause_max) const {
    Entry first = now_;
    while (value(std::next(first), phasor) == value(now_, phasor) &&
           now_->first - first->first < rounded_repeat_max)
      ++first;
    return std::next(first) != end_ && first->first - std::next(first)->first > pause_max;
  }

  // As a test set's does. No real grid stays at exactly its nominal frequency.
  [[nodiscard]] bool stands_still() const {
    for (std::size_t phasor = 0; phasor < size(); ++phasor) {
      if (has_changed(phasor)) return false;
    }
    return now_->second.offset_hz == 0;
  }

  // A value that froze between two readings is new, but has turned too little. It is held to the slowest of
  // three rates, so that neither a wrong FREQ nor a jump of the angle raises this doubt.
  [[nodiscard]] bool has_stalled() const {
    constexpr double lag_sigmas = 3;
    const Entry last = std::next(now_);
    if (last == end_) return false;
    const double most_rad = turn_rad * std::abs(now_->second.offset_hz) * seconds_between(now_, last);
    for (std::size_t at = 0; at < channels_.size(); ++at) {
      if (channels_[at].kind != grid::ChannelKind::voltage ||
          most_rad <= lag_sigmas * channels_[at].sigma_rel || !has_changed(at))
        continue;
      const double earlier_rad = std::arg(value(last, at) * std::conj(value(std::next(last), at)));
      if (std::isnan(earlier_rad)) continue;
      const double sign = std::copysign(1.0, earlier_rad);
      const double least_hz =
          std::min({sign * now_->second.offset_hz, sign * last->second.offset_hz,
                    sign * earlier_rad / turn_rad / seconds_between(last, std::next(last))});
      const double due_rad = turn_rad * least_hz * seconds_between(now_, last);
      const double noise_rad = lag_sigmas * sigma_pu(at) / size_of(value(now_, at));
      if (!(due_rad > noise_rad && due_rad < turn_rad / 2)) continue;
      const double turned_rad = sign * std::arg(value(now_, at) * std::conj(value(last, at)));
      if (turned_rad > -noise_rad && turned_rad < due_rad - noise_rad &&
          turned_rad < due_rad - noise_rad - usual_miss_rad_s(at, noise_rad) * seconds_between(now_, last))
        return true;
    }
    return false;
  }

  // For a phasor that repeats, which is of this channel. Nothing if it is shown to be right to.
  [[nodiscard]] std::optional<Stillness> judge_repeat(std::size_t phasor, std::size_t channel,
                                                      bool is_integer, bool is_grid_still) const {
    // Noise makes an integer repeat by chance. If that is rarer than this, it costs few anchors.
    constexpr int integer_run = 100;
    Entry first = now_;
    for (; value(std::next(first), phasor) == value(now_, phasor); ++first) {
      if (now_->first - std::next(first)->first >= rounded_repeat_max)
        return is_grid_still ? std::nullopt : std::optional(Stillness::lasting);
    }
    int changes = 0;
    Entry at = first;
    for (; changes < (is_integer ? integer_run : lively_run); ++changes, ++at) {
      if (!(std::norm(value(at, phasor) - value(std::next(at), phasor)) > 0)) break;
    }
    if (changes == lively_run && !is_integer) return Stillness::stopped;
    if (is_grid_still && changes < moving_run) return std::nullopt;
    if (changes == 0) return is_integer ? Stillness::undecided : Stillness::lasting;
    const bool is_rounded = value(at, phasor) == value(std::next(at), phasor);
    return is_rounded && is_quiet_since(std::next(first), channel) ? std::nullopt
                                                                   : std::optional(Stillness::undecided);
  }

 private:
  [[nodiscard]] Complex value(const Entry& entry, std::size_t phasor) const {
    if (entry == end_ || entry->second.phasors_pu.size() != size()) return {no_value, no_value};
    return entry->second.phasors_pu[phasor];
  }
  [[nodiscard]] double sigma_pu(std::size_t at) const {
    return std::hypot(channels_[at].sigma_pu, channels_[at].sigma_rel * size_of(value(now_, at)));
  }

  // A filtered FREQ may leave out a swing. This is the most by which it has lately missed a voltage's rate of
  // turning, where that was beyond the noise. The jump at a thaw doesn't count.
  [[nodiscard]] double usual_miss_rad_s(std::size_t voltage, double noise_rad) const {
    constexpr int steps = 8;
    double most_rad_s = 0;
    Entry later = std::next(now_);
    for (int step = 0; step < steps && std::next(later) != end_; ++step, ++later) {
      const Entry earlier = std::next(later);
      if (value(earlier, voltage) == value(std::next(earlier), voltage)) break;
      const double seconds = seconds_between(later, earlier);
      const Complex back = std::exp(Complex{0, -turn_rad * later->second.offset_hz * seconds});
      const double miss_rad =
          std::abs(std::arg(back * value(later, voltage) * std::conj(value(earlier, voltage))));
      if (miss_rad > noise_rad) most_rad_s = std::max(most_rad_s, miss_rad / seconds);
    }
    return most_rad_s;
  }

  // Neither the station's frequency nor any of its channels shows a change of over one sigma.
  [[nodiscard]] bool is_quiet_since(const Entry& then, std::size_t channel) const {
    for (std::size_t at = 0; at < channels_.size(); ++at) {
      if (size_of(value(now_, at) - value(then, at)) > sigma_pu(at)) return false;
    }
    const double drift_rad = turn_rad * std::abs(now_->second.offset_hz) * seconds_between(now_, then);
    return drift_rad * size_of(value(now_, channel)) <= sigma_pu(channel);
  }

  Entry now_;
  Entry end_;
  std::span<const grid::Channel> channels_;
};

std::vector<grid::StationIndex> heard_signed(const grid::Model& model, const Readings& readings) {
  std::vector<grid::StationIndex> heard;
  for (grid::StationIndex at = 0; at < std::ssize(model.stations); ++at) {
    if (model.stations[at].is_signed() && !readings.stations[at].unusable) heard.push_back(at);
  }
  return heard;
}

}  // namespace

void SignedMotion::learn(const grid::Model& model, const Readings& readings) {
  for (const grid::StationIndex index : heard_signed(model, readings)) {
    const grid::Station& station = model.stations[index];
    Frames& frames = stations_[station.id].frames;
    // Only the ends are touched, since a search of each station's tree would miss the cache at every level.
    // One frame beyond the reach stays, so that a long gap isn't taken for a start.
    while (frames.size() > 1 && std::next(frames.begin())->first < readings.time - reach_)
      frames.erase(frames.begin());
    while (!frames.empty() && frames.rbegin()->first > readings.time + reach_)
      frames.erase(std::prev(frames.end()));
    const auto values_pu =
        std::span(readings.values_pu).subspan(station.first_channel, station.channel_count);
    frames.insert_or_assign(frames.end(), readings.time,
                            Frame{readings.stations[index].offset_hz, {values_pu.begin(), values_pu.end()}});
  }
  for (const Addend& addend : readings.addends) {
    const grid::StationIndex index = model.channels[addend.channel].station;
    if (readings.stations[index].unusable) continue;
    stations_[model.stations[index].id].frames[readings.time].phasors_pu.emplace_back(addend.value_pu);
  }
}

void SignedMotion::learn(const grid::Model& model, Instant time, std::span<const Finding> findings) {
  if (stations_.empty()) return;
  std::vector<bool> is_named(model.stations.size());
  for (const Finding& finding : findings) {
    const auto [first, last] = channels_of(model, finding);
    if (first < last && !concerns_refused_copy(finding)) is_named[model.channels[first].station] = true;
  }
  for (auto& [id, station] : stations_) {
    const grid::StationIndex index = model.find_station(id);
    if (index >= 0 && model.stations[index].is_signed() && !is_named[index]) station.vouched_at = time;
  }
}

std::vector<UnmovedChannel> SignedMotion::recall(const grid::Model& model, const Readings& readings,
                                                 SlotRate site_rate) const {
  // A phasor may have frozen at any time since it was last read, so an old reading shows nothing. Replicas
  // that take turns each read one of a station's frames in five, and this lets them miss one turn.
  constexpr int gap_frames_max = 11;
  const auto trail_of = [&](grid::StationIndex index) {
    const grid::Station& station = model.stations[index];
    return Trail(stations_.at(station.id).frames, readings.time,
                 std::span(model.channels).subspan(station.first_channel, station.channel_count));
  };
  const std::vector<grid::StationIndex> heard = heard_signed(model, readings);
  const bool is_grid_still = std::ranges::all_of(heard, &Trail::stands_still, trail_of);
  std::map<grid::StationIndex, std::vector<grid::ChannelIndex>> summed;
  for (const Addend& addend : readings.addends)
    summed[model.channels[addend.channel].station].push_back(addend.channel);

  std::map<grid::ChannelIndex, Stillness> found;
  std::set<grid::StationIndex> returned;
  for (const grid::StationIndex index : heard) {
    const grid::Station& station = model.stations[index];
    const Trail trail = trail_of(index);
    const Duration pause_max =
        gap_frames_max * Duration(1s) / (station.rate > 0 ? station.rate : site_rate.per_second);
    const Instant lately = readings.time - pause_max;
    const Instant vouched_at = stations_.at(station.id).vouched_at;
    const bool is_change_recent =
        (trail.was_read_since(lately) || (vouched_at >= lately && vouched_at <= readings.time)) &&
        !trail.has_stalled();
    for (int at = 0; at < std::ssize(trail); ++at) {
      if (!trail.is_live(at) || (is_change_recent && trail.has_changed(at))) continue;
      const int place = at < station.channel_count
                            ? at
                            : summed.at(index).at(at - station.channel_count) - station.first_channel;
      const std::optional<Stillness> stillness =
          trail.repeats(at)
              ? trail.judge_repeat(at, place, readings.stations[index].sends_integers, is_grid_still)
              : Stillness::undecided;
      if (!stillness) continue;
      Stillness& worst = found[station.first_channel + place];
      worst = std::max(worst, *stillness);
      if (trail.follows_gap(at, pause_max)) returned.insert(index);
    }
  }
  std::vector<UnmovedChannel> unmoved;
  unmoved.reserve(found.size());
  for (const auto& [channel, stillness] : found)
    unmoved.push_back({channel, stillness, returned.contains(model.channels[channel].station)});
  return unmoved;
}

}  // namespace meridian::estimation
