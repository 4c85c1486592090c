#pragma once

#include "analytics/equipment.hpp"
#include "wire/switched.hpp"

namespace meridian::analytics {

// What the operator and SCADA say of the branches. It is worked out only when it is asked for, since the
// switching state changes far more often than a branch opens.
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

 private:
  [[nodiscard]] const grid::Arrangement& arrangement() const {
    if (!arrangement_) arrangement_ = switched_.arrangement_of(*model_);
    return *arrangement_;
  }

  grid::ModelPtr model_;
  wire::Switched switched_;
  mutable grid::ArrangementPtr arrangement_;
};

}  // namespace meridian::analytics
