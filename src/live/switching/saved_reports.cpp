#include "switching/saved_reports.hpp"

#include "logbook/messages.hpp"

namespace meridian::switching {
namespace {

Progress progress_of(const Report& report) { return report.time.time_since_epoch() / 1ms; }

}  // namespace

bool SavedReports::add(NodeId store, const logbook::Entry& entry, Duration since) {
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
  bucket.newer.try_emplace(store, Shown{{}, since}).first->second.reports = std::move(held);

  std::vector<Report> all;
  for (const auto& [any, shown] : bucket.newer) std::ranges::copy(shown.reports, std::back_inserter(all));
  std::ranges::sort(all, std::greater{}, &Report::rank);
  bool has_news = false;
  for (std::size_t third = logbook::copies - 1; third < all.size(); ++third) {
    const Report& report = all[third];
    if (all[third + 1 - logbook::copies].point != report.point || is_no_news(report)) continue;
    const auto old = place_of(report);
    const bool is_known = old != saved.end() && old->point == report.point;
    progress_ += progress_of(report) - (is_known ? progress_of(*old) : 0);
    is_known ? void(*old = report) : void(saved.insert(old, report));
    has_news = true;
  }
  for (auto& [any, shown] : bucket.newer) std::erase_if(shown.reports, is_no_news);
  std::erase_if(bucket.newer, [](const auto& one) { return one.second.reports.empty(); });
  empty_ = empty_ && !has_news;
  return has_news;
}

void SavedReports::keep_stores(std::span<const NodeId> stores) {
  for (Bucket& bucket : buckets_)
    std::erase_if(bucket.newer, [&](const auto& one) { return std::ranges::count(stores, one.first) == 0; });
}

std::map<NodeId, Duration> SavedReports::unsettled() const {
  std::map<NodeId, Duration> earliest;
  for (const Bucket& bucket : buckets_) {
    for (const auto& [store, shown] : bucket.newer) {
      Duration& since = earliest.try_emplace(store, shown.since).first->second;
      since = std::min(since, shown.since);
    }
  }
  return earliest;
}

std::optional<Report> SavedReports::heartbeat() const {
  const std::vector<Report>& first = buckets_.front().saved;
  return !first.empty() && first.front().point == heartbeat_id ? std::optional(first.front()) : std::nullopt;
}

std::vector<Report> SavedReports::all() const {
  std::vector<Report> reports;
  for (const Bucket& bucket : buckets_)
    reports.insert(reports.end(), bucket.saved.begin(), bucket.saved.end());
  return reports;
}

}  // namespace meridian::switching
