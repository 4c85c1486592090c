#pragma once

#include <optional>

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
    int ahead = 0;    // They agree with a concentrator whose time is well ahead of ours.
  };

  static constexpr Duration interval = 500ms;

  explicit TimeWitness(const site::Settings& settings) : age_max_(settings.wait + settings.hop + leeway) {}

  void count_frames(Duration age, int count) {
    (age < -leeway ? early_ : age > age_max_ ? late_ : timely_) += count;
  }

  // On the frames since the last call. Nothing if none has come, or if they are split.
  std::optional<node::StationsTime> judge(const Reports& reports) {
    using enum node::StationsTime::Is;
    const std::int64_t early = std::exchange(early_, 0);
    const std::int64_t timely = std::exchange(timely_, 0);
    const std::int64_t late = std::exchange(late_, 0);
    const std::int64_t frames = early + timely + late;
    const Duration doubt = age_max_ + leeway;
    if (2 * reports.far_off > reports.stations) return {{far_off, doubt}};
    if (2 * reports.ahead > reports.stations || 2 * early > frames) return {{later, doubt}};
    if (2 * timely > frames) return {{the_same, doubt}};
    // A backlog also makes most frames late, but not nearly all.
    if (late > 0 && 10 * timely < late) return {{earlier, doubt}};
    return std::nullopt;
  }

 private:
  static constexpr Duration leeway = 10ms;  // For ordinary errors of clocks, and a concentrator's batching.

  Duration age_max_;
  std::int64_t early_ = 0, timely_ = 0, late_ = 0;
};

}  // namespace meridian::estimator
