#include "archive/reader/unknown_spans.hpp"

#include "archive/reader/reader.hpp"

namespace meridian::archive {
namespace {

constexpr std::size_t doubts_max = 20;  // For each cause. The last takes in all that follow.

}  // namespace

void UnknownSpans::add(Cause cause, CellId cell, const Gap& gap) {
  if (gap.is_withdrawal()) return void(withdrawn_.emplace(gap.range.from, cell, gap.version));
  const SlotRange range{std::max(gap.range.from, range_.from), std::min(gap.range.until, range_.until)};
  if (range.from >= range.until || (!cells_.empty() && !cells_.contains(cell))) return;
  if (gap.version == 0) {
    spans_.emplace(cause, range.from, range.until);
  } else if (window_of(range.from) >= seen_in_ && !seen_.contains({range.from, cell, gap.version})) {
    awaited_.try_emplace({range.from, cell, gap.version}, cause);
  }
}

void UnknownSpans::on_listing(std::span<const CellGaps> answers) {
  struct Accounted {
    std::set<NodeId> by;
    Slot newest = 0;
    Slot until = 0;
  };
  std::map<CellId, Accounted> cells;
  for (const CellGaps& answer : answers) {
    for (const Gap& gap : answer.recorded) add(Cause::recorded, answer.cell, gap);
    for (const Gap& gap : answer.overdue) add(Cause::overdue, answer.cell, gap);
    Accounted& accounted = cells[answer.cell];
    accounted.by.insert(answer.accounted_by.begin(), answer.accounted_by.end());
    accounted.newest = std::max(accounted.newest, answer.newest);
    accounted.until = std::max(accounted.until, answer.accounted_until);
  }
  for (const auto& [cell, accounted] : cells) {
    if (accounted.by.size() >= accounts_needed) continue;
    // A store's clock may have been ahead, and so may an estimate's.
    const Slot by_newest = accounted.newest - site_->settings.rate.slots_in(versions_made_within + 1s);
    const Slot from =
        std::max(range_.from, accounted.newest > 0 ? std::min(accounted.until, by_newest) : accounted.until);
    const auto has_cell = [id = cell](const grid::Model& model) { return id <= model.cells.count(); };
    if (from < range_.until &&
        (accounted.newest > 0 || site_->any_model_between(from, range_.until - 1, has_cell)))
      add(Cause::no_account, cell, {{from, range_.until}});
  }
}

void UnknownSpans::on_estimate(CellId cell, Slot slot, std::uint32_t version) {
  if (std::exchange(seen_in_, window_of(slot)) != window_of(slot)) seen_.clear();
  seen_.emplace(slot, cell, version);
  awaited_.erase({slot, cell, version});
}

std::set<std::string> UnknownSpans::doubts() const {
  auto spans = spans_;
  for (const auto& [version, cause] : awaited_) {
    if (!withdrawn_.contains(version)) spans.emplace(cause, std::get<0>(version), std::get<0>(version) + 1);
  }
  std::map<Cause, std::vector<SlotRange>> joined;
  for (const auto& [cause, from, until] : spans) {
    std::vector<SlotRange>& ranges = joined[cause];
    if (ranges.empty() || (from > ranges.back().until && ranges.size() < doubts_max))
      ranges.push_back({from, until});
    ranges.back().until = std::max(ranges.back().until, until);
  }
  const SlotRate rate = site_->settings.rate;
  std::set<std::string> doubts;
  for (const auto& [cause, ranges] : joined) {
    const char* const text = cause == Cause::recorded ? Completeness::unknown
                             : cause == Cause::overdue
                                 ? "the estimators have yet to save some estimates"
                                 : "too few estimators are up to say what they published";
    for (const auto& [from, until] : ranges) {
      doubts.insert(fmt::format("{}, from {} to {}", text, format_time(rate.time_of(from)),
                                format_time(rate.time_of(until - 1))));
    }
  }
  return doubts;
}

}  // namespace meridian::archive
