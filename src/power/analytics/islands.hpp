#pragma once

#include "analytics/history.hpp"

namespace meridian::analytics {

// Finds groups of live buses that have parted from a grid which the model has in one piece.
class IslandDetector {
 public:
  void on_tick(const History& history, Bulletin& bulletin);
  void reopen(const Event& event, Instant now) { watched_.push_back({event, event.began, now}); }
  // An island's event speaks for the trips at its border, if several branches are open there. It carries
  // them, so that whoever reopens it has them too. This takes all untold trips, and gives back the rest.
  std::vector<HeldTrip> hold(std::vector<HeldTrip> trips, Bulletin& bulletin);
  // Some island has stopped slipping. The estimates take seconds to show that its branches have closed.
  [[nodiscard]] bool may_rejoin() const;
  [[nodiscard]] bool are_apart(BusNumber one, BusNumber other) const;

 private:
  struct Watched {
    Event event;  // It has no id until it has lasted a moment.
    Instant first_seen, last_seen;
    std::vector<std::string> border;
    Series recent_hz;  // In each tick for which its size and border have been as they are.
    std::size_t size = 0;
    Instant last_slipping;
    MERIDIAN_FIELDS(event, first_seen, last_seen, border, recent_hz, size, last_slipping)
  };

  Instant looked_at_;
  std::vector<Watched> watched_;

 public:
  MERIDIAN_FIELDS(looked_at_, watched_)
};

}  // namespace meridian::analytics
