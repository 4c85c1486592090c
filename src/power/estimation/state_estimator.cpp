#include "estimation/state_estimator.hpp"

#include <mutex>

#include "estimation/memory/memory.hpp"
#include "estimation/pipeline/scheduler.hpp"
#include "estimation/switching/model_rows.hpp"

namespace meridian::estimation {

bool is_about_delivery(const Finding& finding) {
  return finding.subject != Subject::breaker &&
         (finding.verdict == Verdict::missing ||
          (finding.verdict == Verdict::excluded &&
           (finding.reason <= Reason::stamp_far_from_now || may_be_old(finding.reason))));
}

struct StateEstimator::Parts {
  Parts(const grid::ModelPtr& model, const EstimatorOptions& given, const grid::ArrangementPtr& arrangement)
      : options(given),
        analysis(analysis_of(model, options.model_error,
                             arrangement ? arrangement->structure : grid::Structure{})),
        team(options.threads),
        check(*analysis, options.model_error, team),
        scheduler(analysis->layout, check, team) {
    check.usual_steps().follow_switching(positions_for(arrangement)->branches.open);
  }

  PositionsPtr positions_for(const grid::ArrangementPtr& arrangement) {
    const std::scoped_lock lock(positions_mutex);
    if (positions && arrangement == arranged) return positions;
    MERIDIAN_CHECK((arrangement ? arrangement->key : Digest{}) == analysis->structure.key());
    arranged = arrangement;
    positions = std::make_shared<Positions>(*analysis,
                                            arrangement ? arrangement : grid::arrange(*analysis->model, {}));
    return positions;
  }

  StatePtr run(const Readings& readings, const Remembered* shared, bool is_final,
               const std::stop_token& stop) {
    const PositionsPtr current = positions_for(readings.arrangement);
    StatePtr state = scheduler.run(readings, recall(shared, readings), current, is_final, stop);
    if (!state || current->arrangement->key == Digest{}) return state;
    if (std::exchange(restructured_state, state) != state)
      model_state = std::make_shared<State>(in_model_rows(*analysis, *state));
    return model_state;
  }

  Remembered recall(const Remembered* shared, const Readings& readings) {
    if (shared != nullptr) return *shared;
    const std::scoped_lock lock(memory_mutex);
    Remembered own = own_memory.recall(*analysis->model, readings);
    if (options.is_steady) own.nearby.clear();
    return own;
  }

  void learn(const Readings& readings, const State& state) {
    const std::scoped_lock lock(memory_mutex);
    own_memory.learn(*analysis->model, readings.time, state.findings, readings.switched());
    if (!options.is_steady) own_memory.learn(*analysis->model, readings);
  }

  EstimatorOptions options;
  std::shared_ptr<const Analysis> analysis;
  Team team;
  Check check;
  Scheduler scheduler;
  std::mutex positions_mutex;
  grid::ArrangementPtr arranged;  // What `positions` were last asked for.
  PositionsPtr positions;
  StatePtr restructured_state, model_state;  // The last of each.
  std::mutex memory_mutex;
  Memory own_memory{3s};
};

StateEstimator::StateEstimator(const grid::ModelPtr& model, EstimatorOptions options,
                               const grid::ArrangementPtr& arrangement)
    : parts_(std::make_unique<Parts>(model, options, arrangement)) {}

StateEstimator::~StateEstimator() = default;

void StateEstimator::solve_signed_ahead(const Readings& readings, const Remembered* shared) {
  parts_->scheduler.anchor_ahead(readings, parts_->recall(shared, readings),
                                 *parts_->positions_for(readings.arrangement));
}

StatePtr StateEstimator::solve_ahead(const Readings& readings, const Remembered* shared,
                                     const std::stop_token& stop) {
  if (stop.stop_requested()) return nullptr;
  return parts_->run(readings, shared, false, stop);
}

StatePtr StateEstimator::conclude(const Readings& readings, const Remembered* shared,
                                  const std::stop_token& stop) {
  StatePtr state = parts_->run(readings, shared, true, stop);
  if (state && shared == nullptr) parts_->learn(readings, *state);
  return state;
}

void StateEstimator::remember() { parts_->scheduler.remember(); }

State StateEstimator::estimate(const Readings& readings) {
  const StatePtr state = conclude(readings);
  remember();
  return *state;
}

Lesson StateEstimator::lesson() const { return parts_->check.lesson(); }

void StateEstimator::hear(const Lesson& lesson) {
  remember();
  if (parts_->check.hear(lesson)) parts_->scheduler.forget_state();
}

LearntSteps StateEstimator::learnt_steps() {
  remember();
  return parts_->check.learnt();
}

void StateEstimator::adopt_steps(const LearntSteps& steps, Instant now) {
  remember();
  if (parts_->check.adopt(steps, now)) parts_->scheduler.forget_state();
}

void StateEstimator::take_over_from(StateEstimator& other) {
  remember();
  other.remember();
  parts_->check.take_over_from(other.parts_->check);
  parts_->scheduler.take_over_from(other.parts_->scheduler);
}

void StateEstimator::rearrange(const grid::ArrangementPtr& arrangement) {
  if ((arrangement ? arrangement->key : Digest{}) == parts_->analysis->structure.key()) return;
  StateEstimator next(parts_->analysis->model, parts_->options, arrangement);
  next.take_over_from(*this);
  next.parts_->own_memory = std::move(parts_->own_memory);
  parts_.swap(next.parts_);
}

std::vector<BranchMemory::Name> StateEstimator::switched_branches() const {
  const std::scoped_lock lock(parts_->memory_mutex);
  return parts_->own_memory.branches().standing();
}

void StateEstimator::adopt_switched_branches(std::span<const BranchMemory::Name> names) {
  const std::scoped_lock lock(parts_->memory_mutex);
  parts_->own_memory.branches().restore(names);
}

State StateEstimator::recompute(const Readings& readings, const std::vector<Finding>& findings,
                                bool all_steady) {
  return in_model_rows(*parts_->analysis,
                       parts_->scheduler.recompute(readings, parts_->positions_for(readings.arrangement),
                                                   findings, all_steady));
}

const SignedState& StateEstimator::signed_state() const { return parts_->check.signed_solve().state(); }

int StateEstimator::solves() const { return parts_->check.full_solve().solves(); }

const StageTimes& StateEstimator::stage_times() const { return parts_->check.times(); }

Team& StateEstimator::team() { return parts_->team; }

}  // namespace meridian::estimation
