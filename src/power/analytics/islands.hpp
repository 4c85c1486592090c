#pragma once

#include "analytics/history.hpp"

namespace meridian::analytics {

// Finds groups of live buses that have parted from a grid which the model has in one piece.
class IslandDetector {
 public:
  void on_tick(const History& history, Bulletin& bulletin);
  void adopt(const Event& event);  // As Detectors::adopt.
  // Whether it is one of several branches whose opening has left an island. That event then speaks for it.
  [[nodiscard]] bool has_at_border(const std::string& branch) const;

 private:
  struct Watched {
    Event event;  // It has no id until it has lasted a moment.
    Instant first_seen, last_seen;
    std::vector<std::string> border;
  };

  Instant looked_at_;
  std::vector<Watched> watched_;
};

}  // namespace meridian::analytics
