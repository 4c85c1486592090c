#include "gateway/delivery.hpp"

#include "estimation/finding_names.hpp"
#include "site/history/history.hpp"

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

wire::NamedFinding name_finding(const estimation::Finding& finding, const grid::Model& model,
                                const site::Site& site) {
  auto [station, name] = estimation::name_of(model, finding);
  if (finding.subject == estimation::Subject::concentrator && finding != estimation::unconfirmed_model)
    name = site::name_of_node(site, static_cast<NodeId>(finding.index));
  const StationId id = station < 0 ? 0 : model.stations[station].id;
  return {finding.subject, finding.verdict, finding.reason, id, std::move(name)};
}

client::Estimate make_delivery(wire::EstimateRecord record, const Digest& digest, const grid::Model& model,
                               const site::Site& site) {
  const auto buses = model.cells.buses_of(record.cell);
  if (record.buses.size() != buses.size()) throw Malformed("an estimate doesn't fit its model");
  const bool of_several = model.cells.count() > 1;
  const wire::Mark mark = record.version == 1 ? wire::Mark::first : wire::Mark::correction;
  client::Estimate estimate{
      wire::Delivery{wire::Summary{mark, record.slot, record.version, digest, record.estimator, record.model,
                                   record.counts, std::move(record.frequencies), std::move(record.islands),
                                   record.epoch}},
      site.settings.rate.time_of(record.slot)};
  for (const auto& finding : record.findings)
    estimate.findings.emplace_back(name_finding(finding, model, site)).cell = of_several ? record.cell : 0;

  std::vector<std::int32_t> numbers, own_rows, own_positions, far_rows, far_positions;  // NOLINT(*-isolate-*)
  for (std::int32_t row = 0; row < std::ssize(buses); ++row) {
    const bool own = model.cells.cell_of_bus(buses[row]) == record.cell;
    (own ? own_rows : far_rows).push_back(row);
    (own ? own_positions : far_positions).push_back(buses[row]);
    if (own) numbers.push_back(model.network.buses[buses[row]].number);
  }
  estimate.bus_numbers = share(numbers);
  estimate.buses = record.buses.take(own_rows);
  estimate.taps = std::move(record.taps);
  estimate.switched = std::move(record.switched);
  estimate.lone_copies = std::move(record.lone_copies);
  if (!of_several) return estimate;
  estimate.bus_positions = share(own_positions);
  estimate.cells.push_back({record.cell, record.version, digest, std::move(record.estimator), "",
                            record.buses.take(far_rows), share(far_positions)});
  return estimate;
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
