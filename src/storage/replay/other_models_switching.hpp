#pragma once

#include "switching/points.hpp"

namespace meridian::replay {

// Puts SCADA's positions on the rows of a model that a user tries in place of the site's, by their points'
// ids.
class OtherModelsSwitching {
 public:
  explicit OtherModelsSwitching(const grid::Model& other) : points_(switching::points_of(other.network)) {}

  // `published` is by the rows of `own`, and `orders` by those of the other model.
  grid::SwitchingState carry_over(const grid::SwitchingState& published, const grid::Model& own,
                                  std::vector<grid::Position> orders) {
    using switching::Kind;
    for (grid::Position position : published.positions()) {
      if (position.is_signed || !grid::opens_and_closes(position.device)) continue;
      const Kind kind = position.device == grid::Device::branch ? Kind::branch : Kind::switch_;
      const auto same = std::ranges::equal_range(
          points_, switching::point_at(own.network, kind, position.index).id, {}, &switching::Point::id);
      has_dropped_any_ |= same.empty();
      if (same.empty()) continue;
      position.device = same.front().kind == Kind::branch ? grid::Device::branch : grid::Device::switch_;
      position.index = same.front().index;
      orders.push_back(position);
    }
    return grid::SwitchingState(std::move(orders));
  }

  [[nodiscard]] bool has_dropped_any() const { return has_dropped_any_; }

 private:
  std::vector<switching::Point> points_;
  bool has_dropped_any_ = false;
};

}  // namespace meridian::replay
