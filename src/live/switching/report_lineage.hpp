#pragma once

#include <map>
#include <set>

#include "site/history/history.hpp"
#include "switching/points.hpp"

namespace meridian::switching {

using Steps = std::vector<site::ActivateModel>;
Steps activations_until(const site::Site& site, Slot slot);

// A report names its point as the model of its own time did. A later model may give that branch another
// name, or its name to another branch. This follows reports into one model, as orders are followed. It keeps
// what it has learnt of the earlier ones, each of which it must unpack once.
class ReportLineage {
 public:
  explicit ReportLineage(grid::ModelPtr whole) : model_(std::move(whole)) {}

  // `slot` is one at which the model is in force. Both lists are by point.
  std::vector<Report> follow(const site::Site& site, Slot slot, std::vector<Report> reports);

  // The stores keep one report for each key, whichever model it is of. This gives the points whose arriving
  // reports, which have this model's keys, can't be saved as they are: they would displace a report of other
  // equipment, or be misread for their date. `held` is by point, and has at least what those keys hold.
  std::set<PointId> entangled(const site::Site& site, Slot slot, std::span<const Report> held,
                              std::span<const Report> arriving);
  // Dates those points' reports in this model's time, and appends what they displace, under its new keys.
  // Here `held` is all that the stores have.
  void carry_over(const site::Site& site, Slot slot, std::set<PointId> points,
                  const std::vector<Report>& held, std::vector<Report>& arriving);

 private:
  struct Heir {
    std::optional<PointId> point;  // None if the branch is gone.
    bool is_sure = true;
  };
  using Heirs = std::map<PointId, Heir>;  // Of the points that don't simply keep their ids.

  [[nodiscard]] Heirs heirs_of(const grid::Network& before) const;
  const Heirs& heirs_from(const site::Site& site, const Digest& earlier);
  // Null if the report simply keeps its point.
  const Heir* heir_of(const site::Site& site, const Steps& steps, const Report& report);

  grid::ModelPtr model_;
  std::map<Digest, Heirs> heirs_;  // By earlier model.
};

}  // namespace meridian::switching
