#include "archive/summaries/summarize_signals.hpp"

#include "archive/summaries/basis.hpp"
#include "client/delivery.hpp"

namespace meridian::archive {
namespace {

// Two names for one definition share its summaries, which must count each timestamp once.
std::vector<grid::Signal> distinct_signals(std::span<const grid::Signal> signals) {
  std::vector<grid::Signal> distinct;
  std::set<std::string> keys;
  std::ranges::copy_if(signals, std::back_inserter(distinct), [&](const grid::Signal& signal) {
    return keys.insert(SignalKey(signal).name).second;
  });
  return distinct;
}

}  // namespace

SignalKey::SignalKey(const grid::Signal& signal) {
  const std::uint64_t print = print_of(signal.kind, signal.places, signal.area);
  subject = first_named | static_cast<Subject>(print);
  name = fmt::format("{:016x}", print);
}

SignalSummaries::SignalSummaries(const site::Site& site, std::span<const grid::Signal> signals,
                                 std::optional<CellId> only_cell, Intervals intervals, const OnSummary& visit)
    : site_(site),
      only_cell_(only_cell),
      intervals_(intervals),
      visit_(visit),
      meter_(distinct_signals(signals)),
      sums_(meter_.signals().size()) {}

bool SignalSummaries::add(const Item& item) {
  if (!held_.empty() && held_.front().first.slot != item.slot) count_held();
  const wire::EstimateRecord head = wire::decode_without_buses(item.body);
  if (!model_ || model_->hash != head.model)
    model_ = site_.find_model(head.model, item.slot, head.lineage, site::Search::thorough);
  if (!model_) return false;
  held_.emplace_back(client::make_delivery(wire::decode_estimate(item.body, *model_), {}, *model_, site_),
                     model_);
  return true;
}

void SignalSummaries::count_held() {
  auto held = std::exchange(held_, {});
  if (held.empty()) return;
  if (const std::int64_t interval = intervals_.at(held.front().first.slot); interval != interval_) {
    hand_over();
    interval_ = interval;
  }
  std::ranges::sort(held, {}, [](const auto& one) { return one.first.first_cell(); });
  const grid::ModelPtr model = held.front().second;
  std::vector<client::Estimate> parts;
  parts.reserve(held.size());
  for (auto& [estimate, its_model] : held) parts.push_back(std::move(estimate));
  const std::vector<client::SignalValue> values =
      meter_.read(parts.size() == 1 ? std::move(parts.front()) : joiner_.join(std::move(parts), {}), model);
  for (std::size_t at = 0; at < values.size(); ++at) {
    const std::optional<client::SignalPlan>& plan = meter_.plans_under(model)[at];
    if (!plan || (only_cell_ && plan->cells != std::set{*only_cell_})) continue;
    const bool is_angle = meter_.signals()[at].kind == grid::SignalKind::angle;
    count_value(sums_[at], values[at].status, is_angle ? 0 : values[at].value,
                is_angle ? values[at].value : 0);
  }
}

void SignalSummaries::hand_over() {
  for (std::size_t at = 0; at < sums_.size(); ++at) {
    if (sums_[at].count + sums_[at].left_out == 0) continue;
    const SignalKey key(meter_.signals()[at]);
    visit_(interval_, key.subject, Summary{{SignalSums{key.name, 1, std::exchange(sums_[at], {})}}});
  }
}

void SignalSummaries::finish() {
  count_held();
  hand_over();
}

Completeness summarize_signals(ArchiveReader& reader, SlotRange range, const std::set<CellId>& cells,
                               std::span<const grid::Signal> signals, Intervals intervals,
                               const OnSummary& visit) {
  SignalSummaries summaries(*reader.site(), signals, std::nullopt, intervals, visit);
  bool are_all_read = true;
  const auto add_last_version = [&](const Block& block) {
    try {
      are_all_read &= summaries.add(block[block.size() - 1]);
    } catch (const Malformed&) {
      are_all_read = false;
    }
  };
  Completeness completeness = reader.read_estimate_blocks(range, add_last_version, cells);
  summaries.finish();
  if (!are_all_read) completeness.doubts.insert(model_unknown_doubt);
  return completeness;
}

std::vector<grid::Signal> signals_within(CellId cell, std::span<const grid::Signal> signals,
                                         const site::Site& site, SlotRange range) {
  std::set<std::size_t> within;
  if (signals.empty()) return {};
  std::ignore = site.any_model_between(range.from, range.until, [&](const grid::Model& model) {
    const auto plans = client::plan_signals(signals, model);
    for (std::size_t at = 0; at < plans.size(); ++at) {
      if (const auto& plan = plans[at]; plan && plan->cells == std::set{cell}) within.insert(at);
    }
    return false;
  });
  std::vector<grid::Signal> found;
  found.reserve(within.size());
  for (const std::size_t at : within) found.push_back(signals[at]);
  return found;
}

}  // namespace meridian::archive
