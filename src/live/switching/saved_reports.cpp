#include "switching/saved_reports.hpp"

#include <ranges>

#include "logbook/messages.hpp"

namespace meridian::switching {

void SavedReports::add(NodeId store, const logbook::Entry& version) {
  const auto anew = shown_anew_.find(store);
  for (const Report& report : reports_in(version)) {
    if (anew != shown_anew_.end()) anew->second.insert_or_assign(report.point, report);
    if (const auto old = settled_.find(report.point);
        old != settled_.end() && old->second.rank() >= report.rank())
      continue;
    std::vector<Claim>& claims = claims_[report.point];
    const auto implies_it = [&](const Claim& claim) {
      return claim.store == store && claim.report.rank() >= report.rank() && claim.from <= version.updated;
    };
    if (std::ranges::none_of(claims, implies_it)) claims.push_back({store, report, version.updated});
  }
}

std::vector<Report> SavedReports::take_lost_by(NodeId store) {
  const auto shown = shown_anew_.extract(store);
  if (!shown) return {};
  std::vector<Report> lost = in_force_at(Instant::max());
  std::erase_if(lost, [&](const Report& report) {
    const auto its = shown.mapped().find(report.point);
    return its != shown.mapped().end() && its->second.rank() >= report.rank();
  });
  return lost;
}

// Leaves only the claims that can still matter, and returns the newest report that holds at `oldest`.
std::optional<SavedReports::Change> SavedReports::settle_point(std::vector<Claim>& claims,
                                                               std::span<const NodeId> stores,
                                                               Instant oldest) {
  std::erase_if(claims, [&](const Claim& claim) { return std::ranges::count(stores, claim.store) == 0; });
  std::ranges::sort(claims, std::greater{}, [](const Claim& claim) { return claim.report.rank(); });
  Holders holders(std::max<std::size_t>(stores.size(), logbook::copies), Instant::max()), sorted;
  std::vector<Claim> kept;
  Instant superseded_at = Instant::max();
  for (auto next = claims.begin(); next != claims.end();) {
    const Report report = next->report;
    const std::size_t of_newer = kept.size();
    for (; next != claims.end() && next->report == report; ++next) {
      Instant& from = holders[std::ranges::find(stores, next->store) - stores.begin()];
      if (from > std::max(next->from, oldest)) kept.push_back(*next);
      from = std::min(from, next->from);
    }
    std::ranges::sort(sorted = holders);
    const Instant from = sorted[logbook::copies - 1];
    if (from <= oldest) {
      kept.resize(of_newer);
      claims = std::move(kept);
      return Change{report, from};
    }
    if (from < std::exchange(superseded_at, from)) changes_.push_back({report, from});
    holders_.insert(holders);
  }
  claims = std::move(kept);
  return std::nullopt;
}

bool SavedReports::settle(std::span<const NodeId> stores, Instant oldest, const Feeders& feeders) {
  std::vector<Change> before = std::exchange(changes_, {});
  holders_.clear();
  bool has_news = false;
  for (auto& [point, claims] : claims_) {
    if (feeders.has_heartbeat(point)) {
      // No estimate depends on a heartbeat, so it counts once it is saved, and raises no doubt until then.
      std::set<Holders> of_others = std::move(holders_);
      if (const auto beat = settle_point(claims, stores, Instant::max() - 1us))
        settled_[point] = beat->report;
      holders_ = std::move(of_others);
    } else if (const std::optional<Change> change = settle_point(claims, stores, oldest)) {
      settled_[point] = change->report;
      const auto known =
          std::ranges::equal_range(before, point, {}, [](const Change& one) { return one.report.point; });
      has_news |= std::ranges::count(known, *change) == 0;
    }
  }
  std::erase_if(claims_, [](const auto& one) { return one.second.empty(); });
  std::erase_if(before, [&](const Change& change) { return change.from <= oldest; });
  return has_news || before != changes_;
}

std::vector<Report> SavedReports::in_force_at(Instant time) const {
  std::vector<Report> changed, reports;
  for (const auto& [report, from] : changes_) {
    if (from <= time && (changed.empty() || changed.back().point != report.point)) changed.push_back(report);
  }
  // Of two with one point, a union takes the first range's.
  std::ranges::set_union(changed, settled_ | std::views::values, std::back_inserter(reports), {},
                         &Report::point, &Report::point);
  return reports;
}

std::set<Instant> SavedReports::times_of_change() const {
  std::set<Instant> times;
  for (const Change& change : changes_) times.insert(change.from);
  return times;
}

}  // namespace meridian::switching
