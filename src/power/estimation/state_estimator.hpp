#pragma once

#include <memory>
#include <stop_token>

#include "base/team.hpp"
#include "estimation/memory/learnt_steps.hpp"
#include "estimation/memory/lesson.hpp"
#include "estimation/pipeline/stages.hpp"
#include "estimation/readings.hpp"
#include "estimation/signed/signed_state.hpp"
#include "estimation/state.hpp"
#include "estimation/topology/branch_memory.hpp"

namespace meridian::estimation {

struct EstimatorOptions {
  double model_error = 0.02;  // Share of each branch flow; 0 is textbook WLS.
  int threads = 1;
  // The caller's word that no frame's window straddles a switching or a short circuit. Otherwise a circle
  // crosses only with a current that has been watched for a second.
  bool is_steady = false;
};

using StatePtr = std::shared_ptr<const State>;

// Whether a finding says that a reading was never there to use, as opposed to failing a test on its value.
bool is_about_delivery(const Finding& finding);

// Whether the sigma and loose bound of such a bus may be wider than StateEstimator::recompute gives.
constexpr bool may_cover_a_move(BusStatus status) { return status < BusStatus::contested; }

// Readings in, a checked state out. No I/O and no deadline: its work is bounded by counting rounds.
// One caller at a time, but for solve_signed_ahead. Construction analyses the model, which is too slow for
// the estimate's path.
class StateEstimator {
 public:
  // It serves the readings of every arrangement that has this one's key. Readings, findings and states all
  // have the rows of `model`.
  StateEstimator(const grid::ModelPtr& model, EstimatorOptions options,
                 const grid::ArrangementPtr& arrangement = {});
  ~StateEstimator();

  // Remembers what it needs to flag sudden changes. Timestamps may have gaps; one that is not later than
  // all before it (a correction) leaves that memory alone.
  State estimate(const Readings& readings);

  // The same in two steps, so that the state needn't wait for the second. Any later call takes that step
  // first if it is still due.
  //
  // Solvers that share a BranchMemory give what it recalls. Otherwise this one goes by its own estimates.
  // If it is stopped first, it returns null and leaves nothing to remember.
  StatePtr conclude(const Readings& readings, const Remembered* shared = nullptr,
                    const std::stop_token& stop = {});
  void remember();

  // Head starts, from the frames so far. Results are the same to the bit with or without them.
  //
  // This one gives the state as it will be if all that is still to come is the usual second copies, with the
  // same values. If so, conclude() returns this very pointer at once. If only the paths turn out otherwise,
  // it keeps the solves. Once `stop` is requested it may give up between two steps, and return null.
  StatePtr solve_ahead(const Readings& readings, const Remembered* shared = nullptr,
                       const std::stop_token& stop = {});
  // Needs only the signed stations' frames. One more thread may call it at any time.
  void solve_signed_ahead(const Readings& readings, const Remembered* shared = nullptr);

  // For solvers of one model and structure that share the timestamps. The lesson is of the state that
  // conclude() has just given. A solver should hear only those of timestamps before its next.
  [[nodiscard]] Lesson lesson() const;
  void hear(const Lesson& lesson);

  // So that a new solver needn't start from the case. It takes only steps that are well ahead of its own.
  LearntSteps learnt_steps();
  void adopt_steps(const LearntSteps& steps, Instant now);

  // Goes on from the history of one that has the same model and another structure. Neither may be in use.
  void take_over_from(StateEstimator& other);
  // For callers that can wait: builds itself anew if the arrangement has another key, and keeps its memory.
  void rearrange(const grid::ArrangementPtr& arrangement);

  // So that the solver of another model can go on from this one's own memory.
  [[nodiscard]] std::vector<BranchMemory::Name> switched_branches() const;
  void adopt_switched_branches(std::span<const BranchMemory::Name> names);

  // Solves with exactly the exclusions and branch states of `findings`, and runs no tests of its own. The
  // findings don't say which currents were steady, so either all are, or none.
  State recompute(const Readings& readings, const std::vector<Finding>& findings, bool all_steady = true);

  // Of the last call: the solve that the bounds came from, and how many rounds the tests took.
  [[nodiscard]] const SignedState& signed_state() const;
  [[nodiscard]] int solves() const;
  [[nodiscard]] const StageTimes& stage_times() const;
  // The threads, which are idle between calls.
  Team& team();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace meridian::estimation
