#include "archive/reader/receipt_check.hpp"

#include <fmt/ranges.h>

#include "archive/quorum.hpp"
#include "archive/reader/schedule.hpp"
#include "frames/station_configuration.hpp"

namespace meridian::archive {
namespace {

constexpr std::size_t stations_named_max = 10;
constexpr std::size_t spans_named_max = 20;  // For each cause. The last takes in all that follow.

}  // namespace

SlotRange ReceiptCheck::asked_of(WindowSpan span) const {
  return {std::max(request_.range.from, first_slot_of(span.from)),
          std::min(request_.range.until, first_slot_of(span.until))};
}

void ReceiptCheck::expect(WindowSpan span, const std::map<NodeId, Receipts>& answers) {
  const WindowSet asked(span);
  settled_ = asked;
  for (const std::size_t shard : shards_) {
    std::size_t unheard = 0;
    std::vector<WindowSet> settled;
    for (const NodeId store : site_->shards[shard].stores) {
      const auto answer = answers.find(store);
      if (answer == answers.end() || !answer->second.shards[shard].is_judged) {
        ++unheard;
        continue;
      }
      const ShardCoverage& coverage = answer->second.shards[shard];
      unvouched_[Cause::doubted].add(asked.shared_with(WindowSet(coverage.doubted)));
      settled.push_back(
          asked.without(WindowSet(coverage.owed)).without(WindowSet(answer->second.unreadable)));
    }
    if (unheard >= copies) unvouched_[Cause::unjudged].add(span);
    settled_ =
        settled_.shared_with(WindowSet::in_at_least(copies, settled)).without(unvouched_[Cause::doubted]);
  }
  lost_ = {};
  for (const auto& [store, answer] : answers) lost_.add(asked.shared_with(WindowSet(answer.lost)));
  // A listing gives only the first window of a long loss as damaged.
  if (!lost_.without(settled_).empty()) doubts_.insert(Completeness::past_repair);
  for (const auto& [store, answer] : answers) {
    for (const auto& [window, blocks] : answer.receipts) {
      if (window < span.from || window >= span.until) continue;
      for (const CountedBlock& block : blocks) {
        if ((cells_.empty() || cells_.contains(cell_of(block.stream))) &&
            !seen_.contains({window, block.stream}))
          expected_[{window, block.stream}].raise_to(block);
      }
    }
  }
}

void ReceiptCheck::on_damage_in(Window window) {
  const char* doubt = lost_.contains(window) ? Completeness::past_repair : Completeness::damaged;
  if (settled_.contains(window)) {
    doubts_if_short_[window] = doubt;
  } else {
    doubts_.insert(doubt);
  }
}

void ReceiptCheck::on_deletion_in(WindowSpan span) {
  near_deletion_.add(span);
  unvouched_[Cause::deleted].add(WindowSet(span).without(settled_));
}

void ReceiptCheck::on_block(const FetchedBlock& block, std::span<const std::uint64_t> prints) {
  const BlockKey key = block.key;
  if (!seen_.empty() && seen_.begin()->window != key.window) seen_.clear();
  seen_.insert(key);
  if (const auto listed = expected_.extract(key);
      listed && (listed.mapped().print == 0 || std::ranges::count(prints, listed.mapped().print) == 0))
    compare(key, listed.mapped().counts(), counts_of(block.unite()));
  // Once a station has missed something in a span, the rest of it needn't be decoded.
  const auto is_in_question = [&](const auto& cause) {
    return cause.second.contains(key.window) &&
           (!cause.second.contains(key.window - 1) || with_all_due_[key.stream].contains(key.window - 1));
  };
  if (request_.frames && std::ranges::any_of(unvouched_, is_in_question) && has_all_due(block.decode()))
    with_all_due_[key.stream].add({key.window, key.window + 1});
}

void ReceiptCheck::on_all_blocks_before(Window window) {
  for (const auto& [key, listed] : std::exchange(expected_, {})) {
    if (key.window < window) compare(key, listed.counts(), {});
  }
}

void ReceiptCheck::compare(BlockKey key, const SlotCounts& listed, const SlotCounts& present) {
  const auto [from, until] = asked_of({key.window, key.window + 1});
  for (Slot slot = from; slot < until; ++slot) {
    const int missing = listed[slot % window_slots] - present[slot % window_slots];
    if (missing <= 0) continue;
    if (near_deletion_.contains(key.window)) {
      doubts_.insert(Completeness::deleted);
      return;
    }
    shortfall_.items += missing;
    shortfall_.first = std::min(shortfall_.first, slot);
    shortfall_.last = std::max(shortfall_.last, slot);
    shortfall_.streams.insert(key.stream);
    if (const auto cause = doubts_if_short_.extract(key.window)) doubts_.insert(cause.mapped());
  }
}

bool ReceiptCheck::has_all_due(const Block& block) const {
  const auto [window, stream] = block.key();
  const auto [from, until] = asked_of({window, window + 1});
  const SlotCounts present = counts_of(block);
  try {
    for (const Configuration& configuration : block.configurations()) {
      const auto parsed = frames::parse_configuration(static_cast<StationId>(stream), *configuration.bytes);
      const int stated = parsed->shape.data_rate;
      const Schedule schedule(stated != 0 ? stated : site_->settings.rate.per_second, site_->settings.rate);
      for (Slot slot = from; slot < until; ++slot) {
        if (present[slot % window_slots] < schedule.frames_in({slot, slot + 1})) return false;
      }
    }
  } catch (const Malformed&) {
    return false;
  }
  return true;
}

bool ReceiptCheck::has_all_due(WindowSpan span) const {
  const auto lacks_some = [&](const grid::Station& station) {
    const auto full = with_all_due_.find(station.id);
    return (request_.stations.empty() || std::ranges::binary_search(request_.stations, station.id)) &&
           (full == with_all_due_.end() || !WindowSet(span).without(full->second).empty());
  };
  const auto [from, until] = asked_of(span);
  return std::ranges::any_of(with_all_due_,
                             [&](const auto& full) { return full.second.contains(span.from); }) &&
         !site_->any_model_between(from, until - 1, [&](const grid::Model& model) {
           return std::ranges::any_of(model.stations, lacks_some);
         });
}

std::set<std::string> ReceiptCheck::doubts() const {
  const auto between = [rate = site_->settings.rate](Slot first, Slot last) {
    return fmt::format("from {} to {}", format_time(rate.time_of(first)), format_time(rate.time_of(last)));
  };
  std::set<std::string> doubts = doubts_;
  if (const auto& [items, first, last, streams] = shortfall_; items > 0) {
    std::vector<Stream> named(streams.begin(), streams.end());
    named.resize(std::min(named.size(), stations_named_max));
    const std::string what =
        !request_.frames
            ? "estimates"
            : fmt::format("frames of station{} {}{}", streams.size() > 1 ? "s" : "", fmt::join(named, ", "),
                          streams.size() > named.size() ? " and others" : "");
    doubts.insert(fmt::format("{}: {} {}, {}", Completeness::missing, items, what, between(first, last)));
  }
  for (const auto& [cause, windows] : unvouched_) {
    std::vector<WindowSpan> spans = windows.spans();
    std::erase_if(spans, [this](WindowSpan span) { return has_all_due(span); });
    if (spans.empty()) continue;
    if (cause != Cause::doubted) {
      doubts.insert(cause == Cause::deleted ? Completeness::deleted : Completeness::unjudged);
      continue;
    }
    const Window end = spans.back().until;
    spans.resize(std::min(spans.size(), spans_named_max));
    spans.back().until = end;
    for (const WindowSpan span : spans) {
      doubts.insert(fmt::format("{}, {}",
                                request_.frames ? Completeness::unknown_frames : Completeness::unknown,
                                between(asked_of(span).from, asked_of(span).until - 1)));
    }
  }
  return doubts;
}

}  // namespace meridian::archive
