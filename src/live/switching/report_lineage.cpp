#include "switching/report_lineage.hpp"

#include "site/history/succession.hpp"

namespace meridian::switching {
namespace {

// A report under a model's keys must be dated in that model's time, and must still keep its place among the
// reports of its point. So all earlier times are squeezed, in their order, into the model's first moment.
constexpr Duration first_moment = 100ms;

Report squeezed(Report report, Instant start) {
  constexpr double half_way_s = 100;  // Times 1 ms apart stay distinct, and 1.4 s apart an hour back.
  if (const double age_s = to_seconds(start + first_moment - report.time); age_s > 0)
    report.time =
        start + 1us + from_seconds(to_seconds(first_moment - 2us) * half_way_s / (half_way_s + age_s));
  return report;
}

const Report* report_of(std::span<const Report> reports, PointId point) {
  const auto found = std::ranges::equal_range(reports, point, {}, &Report::point);
  return found.empty() ? nullptr : &found.front();
}

}  // namespace

Steps activations_until(const site::Site& site, Slot slot) {
  if (!site.history) return {};
  Steps steps = site.history->models->activations_from(0);
  std::erase_if(steps, [&](const site::ActivateModel& step) { return step.from_slot > slot; });
  return steps;
}

ReportLineage::Heirs ReportLineage::heirs_of(const grid::Network& before) const {
  const grid::Network& now = model_->network;
  const std::vector<Point> points = points_of(now);
  const site::Succession succession(before, now);
  Heirs heirs;
  for (const auto& [old_id, id] : site::reidentified(before, now)) {
    for (const Kind kind : {Kind::branch, Kind::tap})
      heirs[point_id(kind, old_id)] = id.empty() ? Heir{} : Heir{point_id(kind, id)};
  }
  for (const Point& point : points_of(before)) {
    if ((point.kind != Kind::branch && point.kind != Kind::ratio) || heirs.contains(point.id)) continue;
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

const ReportLineage::Heirs& ReportLineage::heirs_from(const site::Site& site, const Digest& earlier) {
  if (!heirs_.contains(earlier))
    heirs_.emplace(earlier, heirs_of(site.history->models->staged_model(earlier)->network));
  return heirs_.at(earlier);
}

const ReportLineage::Heir* ReportLineage::heir_of(const site::Site& site, const Steps& steps,
                                                  const Report& report) {
  const Slot own_slot = std::max<Slot>(0, site.settings.rate.at_or_before(report.time));
  const Digest& then =
      std::ranges::upper_bound(steps, own_slot, {}, &site::ActivateModel::from_slot)[-1].hash;
  if (then == steps.back().hash) return nullptr;
  const Heirs& heirs = heirs_from(site, then);
  const auto found = heirs.find(report.point);
  return found != heirs.end() ? &found->second : nullptr;
}

std::vector<Report> ReportLineage::follow(const site::Site& site, Slot slot, std::vector<Report> reports) {
  const Steps steps = activations_until(site, slot);
  if (steps.size() < 2) return reports;

  std::vector<Report> renamed;
  std::erase_if(reports, [&](Report report) {
    const Heir* heir = heir_of(site, steps, report);
    if (heir == nullptr) return false;
    const auto& [point, is_sure] = *heir;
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

std::set<PointId> ReportLineage::entangled(const site::Site& site, Slot slot, std::span<const Report> held,
                                           std::span<const Report> arriving) {
  const Steps steps = activations_until(site, slot);
  const Instant start = site.settings.rate.time_of(steps.back().from_slot);
  const auto is_new_key = [&](PointId point) {
    return std::ranges::any_of(heirs_from(site, steps.rbegin()[1].hash),
                               [&](const auto& one) { return one.second.point == point; });
  };
  std::set<PointId> points;
  for (const Report& report : arriving) {
    const Report* former = report_of(held, report.point);
    const bool meets_squeezed = former != nullptr && former->time > start &&
                                std::max(former->time, report.time) < start + first_moment &&
                                is_new_key(report.point);
    if (meets_squeezed || heir_of(site, steps, report) != nullptr ||
        (former != nullptr && heir_of(site, steps, *former) != nullptr))
      points.insert(report.point);
  }
  return points;
}

void ReportLineage::carry_over(const site::Site& site, Slot slot, std::set<PointId> points,
                               const std::vector<Report>& held, std::vector<Report>& arriving) {
  const Steps steps = activations_until(site, slot);
  const Instant start = site.settings.rate.time_of(steps.back().from_slot);
  // A report that moves to its new key displaces the next.
  for (PointId point : std::set(points)) {
    while (const Report* displaced = report_of(held, point)) {
      const Heir* heir = heir_of(site, steps, *displaced);
      if (heir == nullptr || !heir->point || !points.insert(*heir->point).second) break;
      point = *heir->point;
    }
  }
  for (Report& report : arriving) {
    if (points.contains(report.point)) report = squeezed(report, start);
  }
  for (const Report& report : follow(site, slot, held)) {
    if (points.contains(report.point) && report.time <= start) arriving.push_back(squeezed(report, start));
  }
}

}  // namespace meridian::switching
