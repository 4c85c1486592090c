#include "client/joiner.hpp"

namespace meridian::client {
namespace {

// Cells that share an area each measure its frequency. The most trusted is kept. A record doesn't say how
// many stations are behind each, so where two disagree neither can be trusted.
void keep_best_frequencies(std::vector<wire::AreaFrequency>& frequencies) {
  std::ranges::stable_sort(frequencies, {}, [](const auto& one) { return std::pair(one.area, one.status); });
  wire::AreaFrequency* best = nullptr;
  for (wire::AreaFrequency& one : frequencies) {
    if (best == nullptr || best->area != one.area) best = &one;
    if (disagree(*best, one)) best->status = std::max(best->status, estimation::BusStatus::contested);
  }
  frequencies.erase(std::ranges::unique(frequencies, {}, &wire::AreaFrequency::area).begin(),
                    frequencies.end());
}

}  // namespace

void Joiner::order_rows(const std::vector<Estimate>& parts) {
  if (std::ranges::equal(sources_, parts, {}, {}, &Estimate::bus_positions)) return;
  struct Row {
    std::int32_t position, part, row;
  };
  std::vector<Row> all;
  sources_.clear();
  rows_.clear();
  for (const Estimate& part : parts) {
    for (std::int32_t row = 0; row < std::ssize(*part.bus_positions); ++row)
      all.push_back({(*part.bus_positions)[row], static_cast<std::int32_t>(rows_.size()), row});
    sources_.push_back(part.bus_positions);
    rows_.emplace_back(part.bus_positions->size());
  }
  std::ranges::stable_sort(all, {}, &Row::position);
  std::vector<std::int32_t> numbers;
  std::vector<std::int32_t> positions;
  for (const auto [position, part, row] : all) {
    rows_[part][row] = static_cast<std::int32_t>(numbers.size());
    numbers.push_back((*parts[part].bus_numbers)[row]);
    positions.push_back(position);
  }
  numbers_ = share(numbers);
  positions_ = share(positions);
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
  Estimate joined{{{first.mark, first.slot, first.version, {}, first.estimator, first.model}},
                  first.time,
                  numbers_,
                  positions_,
                  std::move(skipped)};
  joined.buses.resize(numbers_->size());
  Bytes digests;
  for (std::size_t index = 0; index < parts.size(); ++index) {
    Estimate& part = parts[index];
    joined.buses.put(part.buses, rows_[index]);
    Writer{digests}(part.digest);
    for (std::size_t status = 0; status < part.counts.size(); ++status)
      joined.counts[status] += part.counts[status];
    std::ranges::move(part.findings, std::back_inserter(joined.findings));
    std::ranges::copy(part.frequencies, std::back_inserter(joined.frequencies));
    std::ranges::move(part.cells, std::back_inserter(joined.cells));
  }
  joined.digest = parts.size() == 1 ? first.digest : sha256(digests);
  keep_best_frequencies(joined.frequencies);
  std::ranges::sort(joined.cells, {}, &CellOutcome::cell);
  return joined;
}

}  // namespace meridian::client
