#pragma once

#include "analytics/flow_changes.hpp"

namespace meridian::analytics {

// Finds lost generation and load as steps in what buses inject, and then follows the frequency to its nadir.
class LossDetector {
 public:
  void search(const History& history, const FlowChanges& changes, double least_mw, Bulletin& bulletin);
  void follow_frequency(const History& history, Bulletin& bulletin);
  void adopt(const Event& event);  // As Detectors::adopt.

 private:
  std::vector<Event> open_;
};

}  // namespace meridian::analytics
