#pragma once

#include "analytics/oscillation_search.hpp"

namespace meridian::analytics {

// Once a second, looks for oscillations of 0.1 to 5 Hz with under 5% damping in the flows that are read.
class OscillationDetector {
 public:
  void on_tick(const History& history, double least_mw, Team& team, Bulletin& bulletin);
  void reopen(const Event& event, Instant now) {
    watched_.push_back({event, 1, event.hz, event.damping, event.updated, now});
  }

 private:
  struct Watched {
    Event event;  // It has no id until several looks in a row have agreed.
    int looks = 0;
    double hz = 0, damping = 0;  // At the last one.
    Instant last_seen;
    Instant upheld;  // It was last seen, or couldn't have been.
    std::optional<Instant> calm_since;
    std::vector<double> harmonics_hz;
    MERIDIAN_FIELDS(event, looks, hz, damping, last_seen, upheld, calm_since, harmonics_hz)
  };

  std::vector<Oscillation> without_images(std::vector<Oscillation> found, Instant now);
  [[nodiscard]] Watched* fundamental_of(double hz);
  void tell(Watched& one, Bulletin& bulletin);

  Slot looked_at_second_ = 0;
  Instant last_end_;  // The history may reach back into an event that has ended.
  std::vector<Watched> watched_;
  std::vector<std::pair<Instant, double>> images_;  // When a fast swing seemed to have which frequency.

 public:
  MERIDIAN_FIELDS(looked_at_second_, last_end_, watched_, images_)
};

}  // namespace meridian::analytics
