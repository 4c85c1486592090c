#include "archive/reader/unknown_spans.hpp"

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
  std::map<CellId, Cover> covers;
  for (const CellGaps& answer : answers) {
    for (const Gap& gap : answer.recorded) add(Cause::recorded, answer.cell, gap);
    for (const Gap& gap : answer.overdue) add(Cause::overdue, answer.cell, gap);
    covers[answer.cell].add(Cover(answer.cover));
  }
  const SlotSet wanted(SlotSpan{range_.from, range_.until});
  for (const auto& [cell, cover] : covers) {
    const auto add_if_cell_existed = [&, id = cell](Cause cause, SlotSpan span) {
      const auto has_cell = [id](const grid::Model& model) { return id <= model.cells.count(); };
      if (site_->any_model_between(span.from, span.until - 1, has_cell))
        add(cause, id, {{span.from, span.until}});
    };
    for (const SlotSpan span : wanted.without(cover.whole).spans())
      add_if_cell_existed(cover.whole.overlaps({span.until, no_end}) ? Cause::recorded : Cause::no_account,
                          span);
    for (const SlotSpan span : wanted.shared_with(cover.whole).without(cover.shown).spans())
      add_if_cell_existed(Cause::presumed, span);
  }
}

void UnknownSpans::on_estimate(CellId cell, Slot slot, std::uint32_t version) {
  if (std::exchange(seen_in_, window_of(slot)) != window_of(slot)) seen_.clear();
  seen_.emplace(slot, cell, version);
  awaited_.erase({slot, cell, version});
}

void UnknownSpans::tell(Completeness& completeness) const {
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
  for (const auto& [cause, ranges] : joined) {
    for (const auto& [from, until] : ranges) {
      const std::string times =
          fmt::format("from {} to {}", format_time(rate.time_of(from)), format_time(rate.time_of(until - 1)));
      (cause == Cause::presumed ? completeness.assumptions : completeness.doubts)
          .insert(fmt::format("{}, {}", words_for(cause), times));
    }
  }
}

const char* UnknownSpans::words_for(Cause cause) {
  switch (cause) {
    case Cause::recorded:
      return Completeness::unknown;
    case Cause::overdue:
      return Completeness::overdue;
    case Cause::no_account:
      return "too few estimators are up to say what they published";
    case Cause::presumed:
      break;
  }
  return "the estimators' disks, which say that they weren't running, are no old copies";
}

}  // namespace meridian::archive
