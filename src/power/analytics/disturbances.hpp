#pragma once

#include <functional>
#include <set>

#include "analytics/flow_changes.hpp"

namespace meridian::analytics {

// Tells of each large step of a measured flow that no other detector names, and that no switching accounts
// for. So the others can hold out for positive evidence, and still nothing goes untold.
class DisturbanceDetector {
 public:
  void search(const FlowChanges& changes, double least_mw);
  void note_named(Instant time) { named_.insert(time); }  // Something that has a name happened then.
  // `may_get_a_name` says whether another detector is still making up its mind about that time.
  void tell_unnamed(const History& history, const std::function<bool(Instant)>& may_get_a_name,
                    Bulletin& bulletin);

 private:
  struct Told {
    Event event;
    Instant last_step;
    int steps = 1;
    MERIDIAN_FIELDS(event, last_step, steps)
  };

  void tell(Event step, Bulletin& bulletin);

  Instant last_step_;
  std::vector<Event> waiting_, unswitched_;  // For the estimates to show a switching, and then for a name.
  std::set<Instant> named_;
  std::vector<Told> told_;

 public:
  MERIDIAN_FIELDS(last_step_, waiting_, unswitched_, named_, told_)
};

}  // namespace meridian::analytics
