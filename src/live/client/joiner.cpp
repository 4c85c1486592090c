#include "client/joiner.hpp"

#include <numeric>

namespace meridian::client {
namespace {

// Cells that share an area each measure its frequency. The most trusted is kept. A record doesn't say how
// many stations are behind each, so where two disagree neither can be trusted.
void keep_best_frequencies(std::vector<wire::AreaFrequency>& frequencies) {
  std::ranges::stable_sort(frequencies, {}, [](const auto& one) { return std::pair(one.area, one.status); });
  wire::AreaFrequency* best = nullptr;
  for (wire::AreaFrequency& one : frequencies) {
    if (best == nullptr || best->area != one.area) best = &one;
    best->hold_against(one);
  }
  frequencies.erase(std::ranges::unique(frequencies, {}, &wire::AreaFrequency::area).begin(),
                    frequencies.end());
}

// A cell gives its rest no value if it sees a shared area split. Nothing then shows that the rests of two
// other cells are one island.
bool may_span_islands(std::int32_t area, std::span<const wire::AreaFrequency> rests_of_cells) {
  int with_value = 0, without = 0;
  for (const wire::AreaFrequency& one : rests_of_cells) {
    if (one.area == area) ++(std::isnan(one.hz) ? without : with_value);
  }
  return without > 0 && with_value > 1;
}

// An area that any cell has split is so in the whole, and its rest is what all the cells say of the rest.
void join_frequencies(const std::vector<Estimate>& parts, Estimate& joined) {
  std::vector<wire::AreaFrequency> rests;
  for (const Estimate& part : parts) {
    std::ranges::copy(part.frequencies, std::back_inserter(joined.frequencies));
    std::ranges::copy_if(part.islands, std::back_inserter(joined.islands),
                         [](const wire::IslandFrequency& one) { return !one.buses.empty(); });
    std::vector<wire::AreaFrequency>& own = joined.frequencies_by_part.emplace_back();
    for (const wire::AreaFrequency& area : part.frequencies)
      rests.push_back(own.emplace_back(*part.frequency_at(-1, area.area)));
  }
  keep_best_frequencies(joined.frequencies);
  const std::vector<wire::AreaFrequency> rests_of_cells = rests;
  // With no split to explain it, cells that disagree leave none of them trusted.
  for (std::vector<wire::AreaFrequency>& own : joined.frequencies_by_part) {
    for (wire::AreaFrequency& one : own) {
      if (std::ranges::count(joined.islands, one.area, &wire::IslandFrequency::area) > 0) continue;
      for (const wire::AreaFrequency& other : rests) {
        if (other.area == one.area) one.hold_against(other);
      }
    }
  }
  keep_best_frequencies(rests);
  for (std::size_t index = 0; index < rests.size(); ++index) {
    wire::AreaFrequency& whole = joined.frequencies[index];
    if (std::ranges::count(joined.islands, whole.area, &wire::IslandFrequency::area) == 0) continue;
    if (may_span_islands(whole.area, rests_of_cells))
      rests[index].status = std::max(rests[index].status, estimation::BusStatus::contested);
    joined.islands.insert(joined.islands.begin(), wire::IslandFrequency{rests[index]});
    for (const wire::IslandFrequency& one : joined.islands) {
      if (one.area == whole.area) whole.hold_against(one);
    }
  }
  std::ranges::stable_sort(joined.islands, {}, &wire::IslandFrequency::area);
}

}  // namespace

void Joiner::order_rows(const std::vector<Estimate>& parts) {
  if (std::exchange(model_, parts.front().model) != parts.front().model) transformers_.reset();
  if (std::ranges::equal(sources_, parts, {}, {}, &Estimate::bus_positions)) return;
  std::vector<RowOrder::Part> rows;
  sources_.clear();
  for (const Estimate& part : parts) {
    rows.push_back({*part.bus_numbers, *part.bus_positions});
    sources_.push_back(part.bus_positions);
  }
  if (order_ && order_->fits(rows)) return;
  order_ = std::make_shared<const RowOrder>(rows);
  transformers_.reset();
}

// The model and the buses decide which transformers a part has, if it has any.
wire::Taps Joiner::join_taps(const std::vector<Estimate>& parts) {
  std::vector<std::size_t> counts;
  counts.reserve(parts.size());
  for (const Estimate& part : parts) counts.push_back(part.taps.settings.size());
  std::vector<wire::TapSetting> settings;
  settings.reserve(std::reduce(counts.begin(), counts.end()));
  for (const Estimate& part : parts)
    settings.insert(settings.end(), part.taps.settings.begin(), part.taps.settings.end());
  if (!transformers_ || counts != tap_counts_) {
    std::vector<wire::Transformer> all;
    all.reserve(settings.size());
    for (const Estimate& part : parts) {
      if (!part.taps.settings.empty())
        all.insert(all.end(), part.taps.transformers->begin(), part.taps.transformers->end());
    }
    transformers_ = std::make_shared<const std::vector<wire::Transformer>>(std::move(all));
    tap_counts_ = std::move(counts);
  }
  return {transformers_, std::move(settings)};
}

Estimate Joiner::join(std::vector<Estimate> parts, std::vector<CellOutcome> skipped) {
  std::erase_if(parts, [&, model = parts.front().model](const Estimate& part) {
    if (part.model != model)
      skipped.push_back({.cell = part.first_cell(), .by = part.estimator, .skip_reason = model_changed});
    return part.model != model;
  });
  // Only an estimate of a site of one cell has no positions, and it is the whole grid's.
  if (const auto whole = std::ranges::find(parts, nullptr, &Estimate::bus_positions); whole != parts.end())
    return std::move(*whole);
  if (parts.size() == 1 && skipped.empty()) return std::move(parts.front());
  order_rows(parts);
  const Estimate& first = parts.front();
  Estimate joined{
      wire::Delivery{wire::Summary{first.mark, first.slot, first.version, {}, first.estimator, first.model}},
      first.time, Numbers(order_, &order_->numbers()), Numbers(order_, &order_->positions()),
      std::move(skipped)};
  joined.epoch = first.epoch;
  std::vector<const wire::BusColumns*> columns;
  std::size_t findings = 0;
  for (const Estimate& part : parts) {
    columns.push_back(&part.buses);
    findings += part.findings.size();
  }
  joined.buses = order_->join(columns);
  joined.findings.reserve(findings);
  Bytes digests;
  for (Estimate& part : parts) {
    Writer{digests}(part.digest);
    for (std::size_t status = 0; status < part.counts.size(); ++status)
      joined.counts[status] += part.counts[status];
    joined.findings.insert(joined.findings.end(), std::move_iterator(part.findings.begin()),
                           std::move_iterator(part.findings.end()));
    std::ranges::move(part.lone_copies, std::back_inserter(joined.lone_copies));
    joined.switched.add(part.switched);
    std::ranges::move(part.cells, std::back_inserter(joined.cells));
  }
  joined.digest = parts.size() == 1 ? first.digest : sha256(digests);
  join_frequencies(parts, joined);
  joined.row_order = order_;
  joined.taps = join_taps(parts);
  std::ranges::sort(joined.cells, {}, &CellOutcome::cell);
  return joined;
}

}  // namespace meridian::client
