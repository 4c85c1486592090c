#pragma once

#include "analytics/history.hpp"

namespace meridian::analytics {

// Finds groups of live buses that have parted from a grid which the model has in one piece.
class IslandDetector {
 public:
  void on_tick(const History& history, Bulletin& bulletin);
  void adopt(const Event& event);  // As Detectors::adopt.
  // An island's event speaks for the trips at its border, if several branches are open there. It carries
  // them, so that whoever adopts it has them too. This takes all untold trips, and gives back the rest.
  std::vector<HeldTrip> hold(std::vector<HeldTrip> trips, Bulletin& bulletin);
  [[nodiscard]] bool are_apart(BusNumber one, BusNumber other) const;

 private:
  struct Watched {
    Event event;  // It has no id until it has lasted a moment.
    Instant first_seen, last_seen;
    std::vector<std::string> border;
    Series recent_hz;  // In each tick for which its size and border have been as they are.
    std::size_t size = 0;
  };

  Instant looked_at_;
  std::vector<Watched> watched_;
};

}  // namespace meridian::analytics
