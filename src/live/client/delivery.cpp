#include "client/delivery.hpp"

#include "estimation/finding_names.hpp"
#include "site/history/history.hpp"

namespace meridian::client {

wire::NamedFinding name_finding(const estimation::Finding& finding, const grid::Model& model,
                                const site::Site& site) {
  auto [station, name] = estimation::name_of(model, finding);
  if (finding.subject == estimation::Subject::concentrator && finding != estimation::unconfirmed_model)
    name = site::name_of_node(site, static_cast<NodeId>(finding.index));
  const StationId id = station < 0 ? 0 : model.stations[station].id;
  return {finding.subject, finding.verdict, finding.reason, id, std::move(name)};
}

Estimate make_delivery(wire::EstimateRecord record, const Digest& digest, const grid::Model& model,
                       const site::Site& site) {
  const auto buses = model.cells.buses_of(record.cell);
  if (record.buses.size() != buses.size()) throw Malformed("an estimate doesn't fit its model");
  const bool of_several = model.cells.count() > 1;
  const wire::Mark mark = record.version == 1 ? wire::Mark::first : wire::Mark::correction;
  Estimate estimate{wire::Delivery{wire::Summary{mark, record.slot, record.version, digest, record.estimator,
                                                 record.model, record.counts, std::move(record.frequencies),
                                                 std::move(record.islands), record.epoch}},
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

}  // namespace meridian::client
