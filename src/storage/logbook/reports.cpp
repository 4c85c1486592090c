#include "logbook/reports.hpp"

#include <cmath>
#include <unordered_map>

#include "base/time_limits.hpp"
#include "grid/equipment/equipment.hpp"

namespace meridian::logbook {

std::size_t bucket_points_max(const grid::Network& network) {
  const std::size_t points =
      2 * network.branches.size() + (network.equipment ? network.equipment->switches.size() : 0);
  return 32 + (4 * points >> bucket_bits);
}

std::vector<Entry> entries_of(std::vector<Report> reports) {
  if (!std::ranges::is_sorted(reports, {}, &Report::rank)) std::ranges::sort(reports, {}, &Report::rank);
  std::vector<Entry> entries;
  Bytes body;
  for (auto report = reports.begin(); report != reports.end(); ++report) {
    const auto next = std::next(report);
    if (next != reports.end() && next->point == report->point) continue;
    Writer{body}(*report);
    if (next != reports.end() && bucket_of(next->point) == bucket_of(report->point)) continue;
    entries.push_back({.topic = Topic::reports,
                       .name = std::to_string(bucket_of(report->point)),
                       .body = std::string(as_text(body))});
    body.clear();
  }
  return entries;
}

std::vector<Report> reports_in(const Entry& entry) {
  std::vector<Report> reports;
  for (Reader in(as_bytes(entry.body)); !in.done();) {
    const auto report = in.read<Report>();
    if ((!reports.empty() && report.point <= reports.back().point) || !std::isfinite(report.value) ||
        report.quality > grid::Quality::invalid || !is_plausible(report.time))
      throw Malformed("a report of SCADA's is out of order or out of range");
    reports.push_back(report);
  }
  if (reports.empty() || bucket_of(reports.front().point) != bucket_of(reports.back().point) ||
      entry.name != std::to_string(bucket_of(reports.front().point)))
    throw Malformed("reports of SCADA's are in the wrong entry");
  return reports;
}

Entry join_reports(const Entry& one, const Entry& other) {
  std::vector<Report> all;
  std::ranges::merge(reports_in(one), reports_in(other), std::back_inserter(all), {}, &Report::rank,
                     &Report::rank);
  Entry joined = std::move(entries_of(std::move(all)).front());
  joined.updated = other.updated;
  return joined;
}

int date_no_later_than(Instant now, std::span<Report> reports,
                       const std::function<std::vector<Report>()>& held) {
  constexpr Duration clock_error_max = 500ms;
  std::vector<Report*> ahead;
  for (Report& report : reports) {
    if (report.time > now + clock_error_max) ahead.push_back(&report);
  }
  if (ahead.empty()) return 0;
  // They keep their order, as of a trip and its reclosing. The trip may have been just short of ahead.
  std::unordered_map<PointId, Instant> latest;
  for (const Report* report : ahead) latest[report->point] = now;
  const auto note = [&](const Report& other) {
    if (const auto found = latest.find(other.point);
        found != latest.end() && other.time <= now + clock_error_max)
      found->second = std::max(found->second, other.time);
  };
  std::ranges::for_each(reports, note);
  if (held) std::ranges::for_each(held(), note);
  std::ranges::stable_sort(ahead, {}, &Report::time);
  for (Report* report : ahead) report->time = latest[report->point] += 1us;
  return static_cast<int>(ahead.size());
}

}  // namespace meridian::logbook
