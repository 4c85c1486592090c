#pragma once

#include <mutex>
#include <optional>
#include <stop_token>

#include "estimation/pipeline/check.hpp"

namespace meridian::estimation {

// Runs a Check's stages side by side and ahead of time. All guesses and locks are here, and none changes a
// bit of any result. One caller at a time, but for anchor_ahead.
class Scheduler {
 public:
  // All three must outlive it.
  Scheduler(const Layout& layout, Check& check, Team& team);

  // All stages but the last. Unless `is_final`, it takes it that the usual second copies are still to come.
  // Gives the last state again if nothing has changed, and null if it is stopped in time.
  std::shared_ptr<State> run(const Readings& readings, Remembered remembered, PositionsPtr positions,
                             bool is_final, const std::stop_token& stop);
  // The last stage, if a final run still lacks it.
  void remember();
  // The next run begins anew.
  void forget_state() { state_.reset(); }
  void take_over_from(const Scheduler& other) {
    forget_state();
    usual_paths_ = other.usual_paths_;
  }

  // From one more thread, at any time.
  void anchor_ahead(const Readings& readings, Remembered remembered, const Positions& positions);

  State recompute(const Readings& readings, PositionsPtr positions, const std::vector<Finding>& findings,
                  bool all_steady);

 private:
  void run_stages(const std::stop_token& stop);
  bool test_and_grade(bool is_solved, const std::stop_token& stop);
  void take_signed_solve();
  void give_back_signed_solve();

  Check& check_;
  Team& team_;

  // Guards early_intake_, and the signed solve while that isn't taken. A taken one passes from thread to
  // thread, which a lock can't.
  std::mutex signed_mutex_;
  Intake early_intake_;
  const Selection untouched_;
  std::mutex ahead_mutex_;  // Guards the next four.
  bool signed_is_taken_ = false;
  std::optional<SignedSolve::Inputs> inputs_ahead_;
  std::optional<SignedSolve::Verdicts> verdicts_ahead_;
  std::stop_source stop_ahead_;

  SignedSolve::Inputs signed_inputs_;
  const SignedSolve::Verdicts* verdicts_ = nullptr;
  std::atomic<bool> is_anchored_{false};  // Other tasks then only read the signed state.
  std::atomic<bool> is_enclosed_{false};  // As signed.

  // What the guesses go by.
  SignedSolve::Verdicts last_verdicts_;
  bool verdicts_are_steady_ = true;
  std::vector<NodeId> usual_paths_;  // Of the timestamp last remembered.

  std::shared_ptr<State> state_;  // Null once it can't be used again.
  std::vector<NodeId> graded_paths_;
  bool is_to_be_remembered_ = false;
};

}  // namespace meridian::estimation
