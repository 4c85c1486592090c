#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "node/stations_time.hpp"
#include "site/site.hpp"

namespace meridian::estimator {

// Finds out what the stations' stamps show of the cluster's time.
class TimeWitness {
 public:
  // What the concentrators that are heard say of their stations.
  struct Reports {
    int stations = 0;
    int far_off = 0;  // Their stamps are far from their concentrator's time.
    int ahead = 0;    // They agree with a concentrator whose time is well ahead of ours,
    int behind = 0;   // or well behind.
    int on_time = 0;  // Their frames come in time by a concentrator whose time is ours.
    // The furthest that any concentrator has its stations from our time. Nothing if they don't tell.
    std::optional<Duration> lead;
  };

  static constexpr Duration interval = 500ms;

  explicit TimeWitness(const site::Settings& settings) : age_max_(settings.wait + settings.hop + leeway) {}

  void count_frames(Duration age, int count) {
    std::int64_t& kind = age < -leeway ? early_ : age > age_max_ ? late_ : timely_;
    kind += count;
    if (&kind != &timely_ && ages_.size() < ages_max) ages_.emplace_back(age, count);
  }

  // On the frames since the last call. Nothing if none has come, or if they are split.
  std::optional<node::StationsTime> judge(const Reports& reports) {
    using enum node::StationsTime::Is;
    const std::int64_t early = std::exchange(early_, 0);
    const std::int64_t timely = std::exchange(timely_, 0);
    const std::int64_t late = std::exchange(late_, 0);
    const std::int64_t frames = early + timely + late;
    const Duration doubt = age_max_ + leeway;
    const auto ages = std::exchange(ages_, {});
    if (2 * reports.far_off > reports.stations) return {{far_off, doubt, reports.lead}};
    if (2 * reports.ahead > reports.stations) return {{later, doubt, reports.lead}};
    if (2 * early > frames) return {{later, doubt, lead_of(ages)}};
    if (2 * timely > frames) return {{the_same, doubt}};
    // A backlog also makes most frames late, but not nearly all.
    if (late > 0 && 10 * timely < late) return {{earlier, doubt, lead_of(ages)}};
    return std::nullopt;
  }

  // For a start, which gets no frames until it votes. Call it at each interval. `clocks_agree` says that it
  // hears a concentrator, and that a majority of the replicas has its time.
  std::optional<node::StationsTime> judge_start(const Reports& reports, bool clocks_agree) {
    // If nearly all are against it, waiting costs nothing: the estimates would be dark.
    const int near = reports.stations - reports.far_off - reports.ahead - reports.behind;
    hears_none_ = reports.stations == 0;
    const bool vouched = 2 * reports.on_time > reports.stations;
    vouched_for_ = vouched ? vouched_for_ + interval : 0us;
    unopposed_for_ = clocks_agree && 10 * near >= reports.stations ? unopposed_for_ + interval : 0us;
    if (vouched_for_ > interval) return {{node::StationsTime::Is::the_same, age_max_ + leeway}};
    if (unopposed_for_ >= stations_wait)
      return {{.is = node::StationsTime::Is::unopposed, .has_witness = near > 0}};
    return std::nullopt;
  }
  // As a start's time was last judged.
  [[nodiscard]] bool hears_no_station() const { return hears_none_; }

 private:
  // For stations to connect after a power cut. It passes within the 4 s that a start sits out anyway.
  static constexpr Duration stations_wait = 2500ms;
  static constexpr Duration leeway = 10ms;  // For ordinary errors of clocks, and a concentrator's batching.
  static constexpr std::size_t ages_max = 16 << 10;

  using Ages = std::vector<std::pair<Duration, int>>;  // Of runs of frames, with their lengths.

  // By the promptest frames, leaving out a tenth, since a few stations' clocks may be ahead.
  static Duration lead_of(Ages ages) {
    std::ranges::sort(ages);
    int left = 0;
    for (const auto& [age, count] : ages) left += count;
    left /= 10;
    return -std::ranges::find_if(ages, [&](const auto& run) { return (left -= run.second) < 0; })->first;
  }

  Duration age_max_;
  Ages ages_;  // Those that weren't timely.
  bool hears_none_ = false;
  Duration vouched_for_{}, unopposed_for_{};
  std::int64_t early_ = 0, timely_ = 0, late_ = 0;
};

}  // namespace meridian::estimator
