#pragma once

#include <mutex>

#include "analytics/equipment.hpp"
#include "wire/switched.hpp"

namespace meridian::analytics {

// What the operator and SCADA say of the branches and couplers. It is worked out only when it is asked for,
// since the switching state changes far more often than a branch opens.
class SwitchingWord {
 public:
  void follow(const grid::ModelPtr& model, const wire::Switched& switched) {
    if (model == model_ && switched.code == switched_.code) return;
    model_ = model;
    switched_.code = switched.code;
    arrangement_.reset();
  }

  // For a branch that the model has in service.
  [[nodiscard]] bool is_ordered_open(BranchIndex branch) const {
    return !switched_.code.empty() && std::ranges::binary_search(arrangement().switched, branch);
  }
  [[nodiscard]] bool is_reported_open(BranchIndex branch) const {
    return !switched_.code.empty() && wire::report_on(arrangement(), branch) == grid::Report::open;
  }
  // Whether either has one of these buses joined by switches to a bus that isn't one of them.
  [[nodiscard]] bool joins_another_to(const auto& is_inside) const {
    if (switched_.code.empty()) return false;
    const auto crosses = [&](grid::Structure::Pair pair) {
      return is_inside(pair.first) != is_inside(pair.second);
    };
    return std::ranges::any_of(arrangement().structure.merged, crosses) ||
           std::ranges::any_of(arrangement().structure.said_joined, crosses);
  }

 private:
  [[nodiscard]] const grid::Arrangement& arrangement() const {
    const std::scoped_lock lock(mutex_);
    if (!arrangement_) arrangement_ = switched_.arrangement_of(*model_);
    return *arrangement_;
  }

  grid::ModelPtr model_;
  wire::Switched switched_;
  mutable std::mutex mutex_;  // Detectors ask side by side.
  mutable grid::ArrangementPtr arrangement_;
};

}  // namespace meridian::analytics
