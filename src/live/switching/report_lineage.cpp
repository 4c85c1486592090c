#include "switching/report_lineage.hpp"

#include "site/history/history.hpp"
#include "site/history/succession.hpp"

namespace meridian::switching {

ReportLineage::Heirs ReportLineage::heirs_of(const grid::Network& before) const {
  const grid::Network& now = model_->network;
  const std::vector<Point> points = points_of(now);
  const site::Succession succession(before, now);
  Heirs heirs;
  for (const auto& [old_id, id] : site::reidentified_switches(before, now))
    heirs[point_id(Kind::switch_, old_id)] = id.empty() ? Heir{} : Heir{point_id(Kind::switch_, id)};
  for (const Point& point : points_of(before)) {
    if (point.kind != Kind::branch && point.kind != Kind::ratio) continue;
    // An mRID stays with its equipment, whatever the numbers. The ids of a RAW file are made of numbers.
    const auto same = std::ranges::equal_range(points, point.id, {}, &Point::id);
    if (before.equipment && !same.empty() &&
        (same.front().kind != Kind::branch ||
         !succession.has_passed_its_numbers_to(point.index, same.front().index)))
      continue;
    const site::Succession::Heir heir = succession.heir_of(point.index);
    std::optional<PointId> id;
    if (heir.branch >= 0 && (point.kind == Kind::branch || !heir.is_turned))
      id = point_at(now, point.kind, heir.branch).id;
    if (id != point.id || !heir.is_sure) heirs[point.id] = {id, heir.is_sure};
  }
  return heirs;
}

std::vector<Report> ReportLineage::follow(const site::Site& site, Slot slot, std::vector<Report> reports) {
  if (!site.history || reports.empty()) return reports;
  const site::ModelHistory& models = *site.history->models;
  std::vector<site::ActivateModel> steps = models.activations_from(0);
  std::erase_if(steps, [&](const site::ActivateModel& step) { return step.from_slot > slot; });
  if (steps.size() < 2) return reports;

  std::vector<Report> renamed;
  std::erase_if(reports, [&](Report report) {
    const Slot own_slot = std::max<Slot>(0, site.settings.rate.at_or_before(report.time));
    const Digest& then =
        std::ranges::upper_bound(steps, own_slot, {}, &site::ActivateModel::from_slot)[-1].hash;
    if (then == steps.back().hash) return false;
    auto heirs = heirs_.find(then);
    if (heirs == heirs_.end())
      heirs = heirs_.emplace(then, heirs_of(models.staged_model(then)->network)).first;
    const auto found = heirs->second.find(report.point);
    if (found == heirs->second.end()) return false;
    const auto& [point, is_sure] = found->second;
    if (point)
      renamed.push_back(
          {*point, report.time, report.value, is_sure ? report.quality : grid::Quality::invalid});
    return true;
  });
  if (renamed.empty()) return reports;
  reports.insert(reports.end(), renamed.begin(), renamed.end());
  std::ranges::sort(reports, std::greater(), &Report::rank);
  reports.erase(std::ranges::unique(reports, {}, &Report::point).begin(), reports.end());
  std::ranges::reverse(reports);
  return reports;
}

}  // namespace meridian::switching
