#pragma once

#include <deque>

#include "estimation/memory/memory.hpp"
#include "estimation/memory/quarantine.hpp"
#include "estimation/state_estimator.hpp"

namespace meridian::bench {

// A cell's estimators without the cluster: five solvers take the timestamps in turn, each with its own
// history, and all go by one memory, which learns of an estimate only when it would have been decided.
// Its lesson reaches the others then too.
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
    const Digest layout = readings.arrangement ? readings.arrangement->key : Digest{};
    if (std::exchange(layout_, layout) != layout) lessons_.clear();
    solver.rearrange(readings.arrangement);
    std::erase_if(lessons_,
                  [&](const auto& one) { return one.time < readings.time - estimation::conviction_memory; });
    for (const estimation::Lesson& lesson : lessons_) {
      if (undecided_.empty() || lesson.time < undecided_.front().first) solver.hear(lesson);
    }
    if (with_signed_head_start) solver.solve_signed_ahead(readings, &remembered_);
    return solver;
  }
  [[nodiscard]] const estimation::Remembered& remembered() const { return remembered_; }
  void propose(Instant time, estimation::StatePtr state) {
    undecided_.emplace_back(time, std::move(state));
    lessons_.push_back(solvers_.at((turn_ - 1) % solvers_.size())->lesson());
  }

 private:
  static constexpr std::size_t undecided_max = 1;

  grid::ModelPtr model_;
  std::array<std::unique_ptr<estimation::StateEstimator>, 5> solvers_;
  std::size_t turn_ = 0;
  estimation::Memory memory_{15s};
  estimation::Remembered remembered_;
  std::deque<std::pair<Instant, estimation::StatePtr>> undecided_;
  std::vector<estimation::Lesson> lessons_;  // Of the solvers of this layout.
  Digest layout_{};
};

}  // namespace meridian::bench
