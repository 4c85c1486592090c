#include "grid/meant_place.hpp"

#include "grid/equipment/equipment.hpp"

namespace meridian::grid {

NumberedPlace term_of(const Network& network, BranchIndex branch, End end) {
  const Branch& one = network.branches[branch];
  return {network.buses[bus_at(one, end)].number, network.buses[bus_at(one, opposite(end))].number,
          one.circuit};
}

MeantPlace meant_node(const Network& network, std::int32_t node) {
  if (!network.equipment) return {{network.buses[node].number}};
  const Node& one = network.equipment->nodes[node];
  return {{network.buses[one.bus].number}, one.lasting_id()};
}

MeantPlace meant_end(const Network& network, const BranchEnd& end) {
  NumberedPlace term = term_of(network, end.branch, end.end);
  if (!network.equipment) return {std::move(term)};
  return {std::move(term), network.equipment->branches[end.branch].label.id, end.end};
}

std::optional<NumberedPlace> node_by_mrid(const Network& network, const MeantPlace& meant) {
  if (!network.equipment || meant.id.empty()) return std::nullopt;
  const auto found = std::ranges::find(network.equipment->nodes, meant.id, &Node::lasting_id);
  if (found == network.equipment->nodes.end() || found->bus < 0) return std::nullopt;
  return NumberedPlace{network.buses[found->bus].number, meant.term.to_bus, meant.term.circuit};
}

std::optional<NumberedPlace> end_by_mrid(const Network& network, const MeantPlace& meant) {
  if (!network.equipment || meant.id.empty()) return std::nullopt;
  const auto& branches = network.equipment->branches;
  const auto found = std::ranges::find(branches, meant.id,
                                       [](const auto& one) -> const std::string& { return one.label.id; });
  if (found == branches.end()) return std::nullopt;
  const auto index = static_cast<BranchIndex>(found - branches.begin());
  // An export may list its ends the other way round.
  const NumberedPlace turned = term_of(network, index, opposite(meant.end));
  const bool is_turned = turned.bus == meant.term.bus || turned.to_bus == meant.term.to_bus;
  return is_turned ? turned : term_of(network, index, meant.end);
}

}  // namespace meridian::grid
