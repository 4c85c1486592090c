#include "switching/saved_reports.hpp"

#include "logbook/messages.hpp"

namespace meridian::switching {

bool SavedReports::add(NodeId store, const logbook::Entry& entry) {
  std::vector<Report> held = reports_in(entry);
  Bucket& bucket = buckets_[logbook::bucket_of(held.front().point)];
  std::vector<Report>& saved = bucket.saved;
  const auto place_of = [&](const Report& report) {
    return std::ranges::lower_bound(saved, report.point, {}, &Report::point);
  };
  const auto is_no_news = [&](const Report& report) {
    const auto old = place_of(report);
    return old != saved.end() && old->point == report.point && old->rank() >= report.rank();
  };
  std::erase_if(held, is_no_news);
  bucket.newer[store] = std::move(held);

  std::vector<Report> all;
  for (const auto& [any, reports] : bucket.newer) all.insert(all.end(), reports.begin(), reports.end());
  std::ranges::sort(all, std::greater{}, &Report::rank);
  bool has_news = false;
  for (std::size_t third = logbook::copies - 1; third < all.size(); ++third) {
    const Report& report = all[third];
    if (all[third + 1 - logbook::copies].point != report.point || is_no_news(report)) continue;
    const auto old = place_of(report);
    old != saved.end() && old->point == report.point ? void(*old = report) : void(saved.insert(old, report));
    has_news = true;
  }
  for (auto& [any, reports] : bucket.newer) std::erase_if(reports, is_no_news);
  std::erase_if(bucket.newer, [](const auto& one) { return one.second.empty(); });
  empty_ = empty_ && !has_news;
  return has_news;
}

void SavedReports::keep_stores(std::span<const NodeId> stores) {
  for (Bucket& bucket : buckets_)
    std::erase_if(bucket.newer, [&](const auto& one) { return std::ranges::count(stores, one.first) == 0; });
}

std::optional<Report> SavedReports::heartbeat() const {
  const std::vector<Report>& first = buckets_.front().saved;
  return !first.empty() && first.front().point == heartbeat_id ? std::optional(first.front()) : std::nullopt;
}

std::vector<grid::Position> SavedReports::departures(std::span<const Point> points) const {
  std::vector<grid::Position> positions;
  auto point = points.begin();
  for (const Bucket& bucket : buckets_) {
    for (const Report& report : bucket.saved) {
      while (point != points.end() && point->id < report.point) ++point;
      if (point == points.end() || point->id != report.point) continue;
      if (const auto position = departure_of(*point, report)) positions.push_back(*position);
    }
  }
  return positions;
}

}  // namespace meridian::switching
