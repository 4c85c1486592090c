#include "gateway/delivery.hpp"

namespace meridian::gateway {
namespace {

// As a subscriber to these buses gets them. A setting fits only its own cell's voltages.
wire::Taps taps_between(const wire::Taps& all, const Selection& selection, const grid::Model& model) {
  std::vector<wire::Transformer> transformers;
  std::vector<wire::TapSetting> settings;
  for (std::size_t row = 0; row < all.settings.size(); ++row) {
    const grid::Branch& branch = model.network.branches.at((*all.transformers)[row].branch);
    if (!std::ranges::binary_search(selection.rows, branch.from) ||
        !std::ranges::binary_search(selection.rows, branch.to) ||
        model.cells.cell_of_bus(branch.from) != model.cells.cell_of_bus(branch.to))
      continue;
    transformers.push_back((*all.transformers)[row]);
    settings.push_back(all.settings[row]);
  }
  return {std::make_shared<const std::vector<wire::Transformer>>(std::move(transformers)),
          std::move(settings)};
}

}  // namespace

using client::share;

wire::Welcome make_welcome(const site::Settings& settings, Instant now) {
  wire::Welcome welcome{.frames_per_second = static_cast<std::uint32_t>(settings.rate.per_second),
                        .expected_age = wire::expected_age(settings.wait, settings.hop),
                        .deadline = settings.deadline,
                        .now = now};
  for (int code = 0; code <= std::numeric_limits<std::uint8_t>::max(); ++code) {
    welcome.reasons.emplace_back(to_string(static_cast<estimation::Reason>(code)));
  }
  return welcome;
}

client::Estimate narrow(const client::Estimate& whole, const Selection& selection, const grid::Model& model,
                        bool with_findings) {
  client::Estimate part{{static_cast<const wire::Summary&>(whole)}, whole.time};
  part.switched = whole.switched;
  part.overdue = whole.overdue;
  if (with_findings) part.findings = whole.findings;
  for (const client::CellOutcome& one : whole.cells)
    part.cells.push_back({one.cell, one.version, one.digest, one.by, one.skip_reason});
  part.taps = selection.rows.size() == model.network.buses.size()
                  ? whole.taps
                  : taps_between(whole.taps, selection, model);
  if (!whole.bus_positions) {
    part.buses = whole.buses.take(selection.rows);
    part.bus_numbers = share(selection.numbers);
    return part;
  }
  std::vector<std::int32_t> rows, numbers, positions;  // NOLINT(*-isolate-declaration)
  auto next = whole.bus_positions->begin();
  for (const grid::BusIndex position : selection.rows) {
    while (next != whole.bus_positions->end() && *next < position) ++next;
    if (next == whole.bus_positions->end() || *next != position) continue;
    rows.push_back(static_cast<std::int32_t>(next - whole.bus_positions->begin()));
    numbers.push_back((*whole.bus_numbers)[rows.back()]);
    positions.push_back(position);
  }
  part.buses = whole.buses.take(rows);
  part.bus_numbers = share(numbers);
  part.bus_positions = share(positions);
  return part;
}

}  // namespace meridian::gateway
