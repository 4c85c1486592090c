#pragma once

#include <deque>

#include "estimation/memory/memory.hpp"
#include "estimation/state_estimator.hpp"

namespace meridian::bench {

// A cell's estimators without the cluster: five solvers take the timestamps in turn, each with its own
// history, and all go by one memory, which learns of an estimate only when it would have been decided.
class Turns {
 public:
  Turns(const grid::ModelPtr& model, int threads) : model_(model) {
    for (auto& solver : solvers_)
      solver = std::make_unique<estimation::StateEstimator>(model,
                                                            estimation::EstimatorOptions{.threads = threads});
  }

  // What the next replica has done by the time that the timestamp closes.
  estimation::StateEstimator& begin(const estimation::Readings& readings, bool with_signed_head_start) {
    for (; undecided_.size() > undecided_max; undecided_.pop_front())
      memory_.learn(*model_, undecided_.front().first, undecided_.front().second->findings);
    memory_.learn(*model_, readings);
    remembered_ = memory_.recall(*model_, readings);
    estimation::StateEstimator& solver = *solvers_.at(turn_++ % solvers_.size());
    solver.rearrange(readings.arrangement);
    if (with_signed_head_start) solver.solve_signed_ahead(readings, &remembered_);
    return solver;
  }
  [[nodiscard]] const estimation::Remembered& remembered() const { return remembered_; }
  void propose(Instant time, estimation::StatePtr state) { undecided_.emplace_back(time, std::move(state)); }

 private:
  static constexpr std::size_t undecided_max = 1;

  grid::ModelPtr model_;
  std::array<std::unique_ptr<estimation::StateEstimator>, 5> solvers_;
  std::size_t turn_ = 0;
  estimation::Memory memory_{15s};
  estimation::Remembered remembered_;
  std::deque<std::pair<Instant, estimation::StatePtr>> undecided_;
};

}  // namespace meridian::bench
