#pragma once

#include "replica/gather/intake.hpp"
#include "replica/solve/solver_lane.hpp"
#include "replica/turns/bases.hpp"
#include "wire/estimate_record.hpp"

namespace meridian::estimator {

// Makes new versions from late frames. Version v + 1 is built by the author of v, which has all of v's
// frames. If the author is gone the slot's other holder steps in, if it has the same ones.
//
// There are two lanes, so that a correction never delays a first version, nor a late one a prompt one. Both
// rest while first versions have no time to spare.
class Corrections {
 public:
  Corrections(node::Host& host, const site::Settings& settings, agreement::Member& member, Intake& intake,
              OpenSlots& slots, const Bases& bases, const SolverLane::Setup& setup);

  // False if this replica can never correct the slot, and so may drop it. `findings` are the record's, by the
  // indices of the cell's model.
  [[nodiscard]] bool on_decided(OpenSlot& open, const wire::EstimateRecord& record,
                                std::span<const estimation::Finding> findings, agreement::Seat author) const;

  // What is to be delivered by the slot's deadline.
  void advance_prompt();
  // Later ones, and first versions that missed their deadline.
  void advance_late();

  [[nodiscard]] SolverLane& prompt_lane() { return prompt_lane_; }
  [[nodiscard]] SolverLane& late_lane() { return late_lane_; }

 private:
  [[nodiscard]] bool is_ours_to_correct(Slot slot, const OpenSlot& open, Duration silence_max) const;
  [[nodiscard]] Duration time_for_a_version() const;
  [[nodiscard]] bool has_slack() const;
  [[nodiscard]] bool has_more(Slot slot, OpenSlot& open);
  [[nodiscard]] bool is_prompt_version_due(Slot slot, OpenSlot& open);
  [[nodiscard]] bool is_late_version_due(Slot slot, OpenSlot& open);
  void solve_next(SolverLane& lane, Slot slot, OpenSlot& open);
  void offer(Instant now, agreement::Key key, const agreement::Value& value);

  site::Settings settings_;
  agreement::Member& member_;
  Intake& intake_;
  OpenSlots& slots_;
  const Bases& bases_;
  UsualAbsence usual_;  // At the prompt correction's cutoff.
  SolverLane prompt_lane_;
  SolverLane late_lane_;
  Duration prompt_began_at_{};
  Duration prompt_took_{};  // By the slowest of the latest solves.
  Duration late_began_at_{};
  Duration late_rests_until_{};
};

}  // namespace meridian::estimator
