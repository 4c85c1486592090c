#include "estimation/switching/model_rows.hpp"

#include <set>

namespace meridian::estimation {

State in_model_rows(const Analysis& analysis, State state) {
  const grid::Network& network = analysis.model->network;
  const grid::Structure& structure = analysis.structure;
  const auto bus_count = static_cast<BusIndex>(network.buses.size());
  for (BusIndex at = bus_count; const grid::Structure::Section& section : structure.sections)
    state.sections.push_back({section.number, section.bus, state.buses[at++]});
  state.buses.resize(bus_count);
  for (const auto& [first, second] : structure.merged) {
    const bool is_better = state.buses[second].status < state.buses[first].status;
    state.buses[is_better ? first : second] = state.buses[is_better ? second : first];
  }

  for (std::size_t at = 0; at < state.inner_voltages_pu.size() && !structure.settings.empty(); ++at) {
    const BranchIndex branch = analysis.model->tap_changers[at].branch;
    const grid::Branch& was = network.branches[branch];
    const grid::Branch& now = analysis.layout.model->network.branches[branch];
    state.inner_voltages_pu[at] *= std::polar(was.tap / now.tap, was.shift_rad - now.shift_rad);
  }

  const auto in_model = [&](BusIndex bus) {
    return bus < bus_count ? bus : structure.sections[bus - bus_count].bus;
  };
  std::set<std::pair<BusIndex, Reason>> named;
  std::erase_if(state.findings, [&](const Finding& finding) {
    if (names_a_bus(finding)) named.emplace(in_model(finding.index), finding.reason);
    const bool is_of_tie =
        finding.subject == Subject::branch && finding.index >= std::ssize(network.branches);
    if (is_of_tie && finding.reason == Reason::model_mismatch)
      named.emplace(in_model(analysis.layout.branches[finding.index].from), Reason::switches_disagree);
    return is_of_tie || names_a_bus(finding);
  });
  for (const auto& [bus, reason] : named)
    state.findings.push_back({Subject::zero_injection, bus, Verdict::flagged, reason});
  return state;
}

}  // namespace meridian::estimation
