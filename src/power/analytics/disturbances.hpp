#pragma once

#include <functional>
#include <map>

#include "analytics/flow_changes.hpp"

namespace meridian::analytics {

// Tells of each large step of a measured flow that no other detector names, and that no switching accounts
// for. So the others can hold out for positive evidence, and still nothing goes untold.
class DisturbanceDetector {
 public:
  // Something that is known to have happened. It accounts for the steps of that time that it could have made.
  struct Cause {
    Instant time;
    std::vector<BusNumber> buses;
    double mw = no_value;  // The most that it made them take or give, if that is known.
    Instant noted;
    MERIDIAN_FIELDS(time, buses, mw, noted)
  };

  void search(const FlowChanges& changes, double least_mw);
  void note(Cause cause) { causes_.push_back(std::move(cause)); }
  // `may_get_a_name` says whether another detector is still making up its mind about that time.
  void tell_unnamed(const History& history, const std::function<bool(Instant)>& may_get_a_name,
                    Bulletin& bulletin);

 private:
  struct MeterStep {
    Instant time;
    std::optional<Instant> earliest;
    std::string branch;
    BusNumber from = 0, to = 0;
    double mw = 0;
    Evidence evidence{};
    MERIDIAN_FIELDS(time, earliest, branch, from, to, mw, evidence)
  };
  // A flow that was read, and that the estimates then put in doubt. They withhold it, and so hide its step.
  struct Lapse {
    MeterStep step;
    double before_mw = 0, least_mw = 0;
    MERIDIAN_FIELDS(step, before_mw, least_mw)
  };
  // The steps of one instant, as far as nothing has accounted for them.
  struct Waiting {
    Instant began;
    std::vector<MeterStep> steps;
    Instant judged;  // Against the causes that were noted up to then.
    MERIDIAN_FIELDS(began, steps, judged)
  };
  struct Told {
    Event event;
    Instant last_step;
    int steps = 1;
    MERIDIAN_FIELDS(event, last_step, steps)
  };

  static MeterStep step_on(BranchIndex index, const FlowChanges& changes, const Tick& onset, double mw,
                           double least_mw);
  [[nodiscard]] bool is_of_a_swing(const StepWindow& window, const Series& flows, const Step& step) const;
  void note_lapses(const FlowChanges& changes, double least_mw);
  void follow_lapses(const History& history);
  void add(MeterStep step);
  void note_switchings(const History& history, Instant time);
  void judge(const History& history, Waiting& waiting);
  static Event event_of(const grid::Captions& captions, const Waiting& waiting);
  void tell(const grid::Captions& captions, Event step, Bulletin& bulletin);

  std::map<std::string, Lapse> lapses_;  // By branch.
  std::vector<Waiting> waiting_;
  std::vector<Cause> causes_;
  std::vector<Told> told_;

 public:
  MERIDIAN_FIELDS(lapses_, waiting_, causes_, told_)
};

}  // namespace meridian::analytics
