#pragma once

#include "analytics/flow_changes.hpp"

namespace meridian::analytics {

// Finds lost generation and load as steps in what buses inject, and then follows the frequency to its nadir.
class LossDetector {
 public:
  // `may_rejoin`: an island may just have been joined to its grid again.
  void search(const History& history, const FlowChanges& changes, double least_mw, bool may_rejoin,
              Bulletin& bulletin);
  void follow_frequency(const History& history, Bulletin& bulletin);
  void reopen(const Event& event) { open_.push_back({event}); }
  // The steps at these buses are no losses.
  void explain(Instant began, std::vector<BusNumber> buses) {
    explained_.emplace_back(began, std::move(buses));
  }
  [[nodiscard]] bool holds_back(Instant began) const;  // One that may be an oscillation's edge.
  [[nodiscard]] bool has_found(Instant began, std::span<const BusNumber> among) const;

 private:
  struct Watched {
    Event event;                       // It has no id while it may be an edge of an oscillation.
    float before_pu = 0, size_pu = 0;  // Of the step, by the flows that old ticks keep.
    MERIDIAN_FIELDS(event, before_pu, size_pu)
  };

  std::vector<Watched> open_;
  std::vector<std::pair<Instant, std::vector<BusNumber>>> explained_;

 public:
  MERIDIAN_FIELDS(open_, explained_)
};

}  // namespace meridian::analytics
