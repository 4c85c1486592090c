#pragma once

#include <memory>

#include "analytics/limits.hpp"
#include "base/team.hpp"
#include "wire/switched.hpp"

namespace meridian::analytics {

// Finds the grid's events in a stream of estimates. It has no clock, and does no I/O: the same estimates give
// the same events.
class Detectors {
 public:
  // `model_error` is the estimator's. A `team` must outlive it, and changes no result.
  explicit Detectors(AlarmTable table = {}, double model_error = usual_model_error, Team* team = nullptr);
  ~Detectors();

  // These two hold from the next estimate on.
  void set_table(AlarmTable table);
  // Goes on from an event that was told elsewhere or before a restart, in place of any that is the same.
  void adopt(const Event& event);
  // So that a limit's delay runs on when another gateway takes over, or this one restarts.
  [[nodiscard]] std::vector<RunningDelays> running_delays() const;
  void resume(std::vector<RunningDelays> delays, Vigil vigil = {});
  // How many alarms are due, and await word of what other watchers saw in a gap.
  [[nodiscard]] std::size_t held_count() const;
  // A watcher had every estimate then, so an alarm that was held for a gap in that time is its to tell.
  void leave_to(Vigil vigil);
  [[nodiscard]] Instant compares_since() const;  // No estimate is compared with any before that.

  // By bus of the next estimate's model. Under three estimates a second, angles alone give no frequency.
  void set_measured_hz(Column hz);

  // One cell's estimate, as estimation::published_state gives it, on the whole model. One whose time is
  // before the last is passed over. The result has each event that is new or has changed.
  std::vector<Event> add(const grid::ModelPtr& model, Instant time, CellId cell,
                         const estimation::State& state, const wire::Switched& switched = {});

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace meridian::analytics
