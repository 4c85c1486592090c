#pragma once

#include <map>

#include "site/site.hpp"
#include "switching/points.hpp"

namespace meridian::switching {

// A report names its point as the model of its own time did. A later model may give that branch another
// name, or its name to another branch. This follows reports into one model, as orders are followed. It keeps
// what it has learnt of the earlier ones, each of which it must unpack once.
class ReportLineage {
 public:
  explicit ReportLineage(grid::ModelPtr whole) : model_(std::move(whole)) {}

  // `slot` is one at which the model is in force. Both lists are by point.
  std::vector<Report> follow(const site::Site& site, Slot slot, std::vector<Report> reports);

 private:
  struct Heir {
    std::optional<PointId> point;  // None if the branch is gone.
    bool is_sure = true;
  };
  using Heirs = std::map<PointId, Heir>;  // Of the points that don't simply keep their ids.

  [[nodiscard]] Heirs heirs_of(const grid::Network& before) const;

  grid::ModelPtr model_;
  std::map<Digest, Heirs> heirs_;  // By earlier model.
};

}  // namespace meridian::switching
