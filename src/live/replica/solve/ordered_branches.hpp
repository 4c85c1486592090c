#pragma once

#include "wire/switched.hpp"

namespace meridian::estimator {

// The branches that an estimate took otherwise than the model, on the operator's word. Working that out takes
// a millisecond, and it seldom changes, so the last answer is kept.
class OrderedBranches {
 public:
  // It lasts until the next call.
  std::span<const grid::BranchIndex> of(const grid::Model& model, const wire::Switched& switched) {
    const bool is_same_model = std::exchange(model_, model.hash) == model.hash;
    if (is_same_model && switched.code == code_) return branches_;
    const grid::SwitchingState state = switched.state();
    code_ = switched.code;
    std::vector<grid::Position> positions;
    std::ranges::copy_if(state.positions(), std::back_inserter(positions), &grid::Position::is_signed);
    const grid::SwitchingState orders(std::move(positions));
    if (std::exchange(orders_, orders.digest()) != orders.digest() || !is_same_model)
      branches_ = orders.empty() ? std::vector<grid::BranchIndex>{} : grid::arrange(model, orders)->switched;
    return branches_;
  }

 private:
  Digest model_{}, orders_{};
  Bytes code_;
  std::vector<grid::BranchIndex> branches_;
};

}  // namespace meridian::estimator
