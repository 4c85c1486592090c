#pragma once

#include "site/site.hpp"
#include "switching/report_lineage.hpp"
#include "switching/saved_reports.hpp"
#include "switching/setting.hpp"

namespace meridian::switching {

// Puts SCADA's reports and the operator's orders together, for one model. It takes milliseconds, so it is
// for a worker. It keeps what its last call worked out.
class Planner {
 public:
  explicit Planner(const grid::ModelPtr& model);  // It may be a cell's.

  // The setting at `first`, and one for each later report that changes it, and each order that begins by
  // `last`.
  std::vector<SettingPtr> plan(const site::Site& site, const SavedReports& reports, Slot first, Slot last);

 private:
  [[nodiscard]] bool sees(const grid::Position& position) const;

  grid::ModelPtr model_;
  std::vector<Point> points_;
  ReportLineage lineage_;
  std::map<Digest, std::vector<grid::Position>> orders_;  // By lineage.
  std::vector<SettingPtr> planned_;
};

}  // namespace meridian::switching
