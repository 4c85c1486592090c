#include "estimation/cell_state.hpp"

namespace meridian::estimation {
namespace {

// Null if the subject isn't a row of the model.
const std::vector<std::int32_t>* rows_of(const grid::CellPart& part, Subject subject) {
  switch (subject) {
    case Subject::station:
      return &part.stations;
    case Subject::channel:
      return &part.channels;
    case Subject::zero_injection:
      return &part.buses;
    case Subject::branch:
      return &part.branches;
    case Subject::breaker:
      return &part.breakers;
    case Subject::concentrator:
      break;
  }
  return nullptr;
}

}  // namespace

State published_state(const grid::Model& model, const State& state) {
  State published = state;
  if (!model.part) return published;
  published.buses.clear();
  for (const grid::BusIndex bus : model.part->published) published.buses.push_back(state.buses[bus]);
  published.inner_voltages_pu.clear();
  for (std::size_t at = 0; at < state.inner_voltages_pu.size(); ++at) {
    const grid::BranchIndex branch = model.part->branches[model.tap_changers[at].branch];
    if (model.part->whole->cells.cell_of_branch(branch) == model.part->cell)
      published.inner_voltages_pu.push_back(state.inner_voltages_pu[at]);
  }
  for (Finding& finding : published.findings) {
    if (const auto* rows = rows_of(*model.part, finding.subject)) finding.index = (*rows)[finding.index];
  }
  return published;
}

bool has_subject(const grid::Model& model, const Finding& finding) {
  const auto* rows = model.part ? rows_of(*model.part, finding.subject) : nullptr;
  return rows == nullptr || grid::position_in(*rows, finding.index) >= 0;
}

std::vector<Finding> findings_in(const grid::Model& model, std::vector<Finding> findings) {
  std::erase_if(findings, restates_switching);
  if (!model.part) return findings;
  for (Finding& finding : findings) {
    if (const auto* rows = rows_of(*model.part, finding.subject))
      finding.index = grid::position_in(*rows, finding.index);
  }
  std::erase_if(findings, [](const Finding& finding) { return finding.index < 0; });
  return findings;
}

}  // namespace meridian::estimation
