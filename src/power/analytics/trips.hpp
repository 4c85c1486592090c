#pragma once

#include <map>

#include "analytics/flow_changes.hpp"

namespace meridian::analytics {

// Tells of each branch that is seen to open while the model has it closed. The event lasts until the branch
// closes again, or the model has it open too.
class TripDetector {
 public:
  void on_tick(const History& history, Bulletin& bulletin);
  // Finds those that the estimates only doubt, by how their flow has gone another way.
  void search_unseen(const FlowChanges& changes, Bulletin& bulletin);
  void adopt(const Event& event);  // As Detectors::adopt.

 private:
  void tell(const Equipment& equipment, BranchIndex index, Event event, std::string_view verb,
            Bulletin& bulletin);

  std::map<std::string, Event> open_;  // By branch.
};

}  // namespace meridian::analytics
