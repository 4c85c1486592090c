#include "estimation/switching/positions.hpp"

#include <map>

#include "base/shared_results.hpp"
#include "estimation/analysis.hpp"
#include "grid/cell_model.hpp"

namespace meridian::estimation {
namespace {

// Whoever holds them holds their analysis too.
std::shared_ptr<const Yards> yards_of(const Analysis& analysis,
                                      const std::vector<grid::SwitchIndex>& held_closed, bool signed_only) {
  static SharedResults<std::tuple<const Analysis*, std::vector<grid::SwitchIndex>, bool>, Yards> in_use;
  return in_use.get({&analysis, held_closed, signed_only}, [&] {
    return std::make_shared<const Yards>(analysis.layout, *analysis.model, analysis.structure, held_closed,
                                         signed_only);
  });
}

}  // namespace

Positions::Positions(const Analysis& analysis, grid::ArrangementPtr arranged)
    : arrangement(std::move(arranged)),
      branches(analysis.layout.words.with(*analysis.layout.model, arrangement->switched)),
      reports(arrangement->reported) {
  const grid::Structure& structure = arrangement->structure;
  const grid::Model& model = *analysis.model;
  auto tie = static_cast<BranchIndex>(model.network.branches.size());
  for (std::size_t at = 0; at < structure.said_joined.size() + structure.said_apart.size(); ++at)
    reports.emplace_back(tie++,
                         at < structure.said_joined.size() ? grid::Report::closed : grid::Report::open);
  for (const auto& [branch, report] : reports)
    branches.said_open[branch] = report == grid::Report::open ? 1 : 0;

  std::map<BranchIndex, Complex> factors;
  for (const auto& [device, index, value] : arrangement->taps) {
    const grid::Branch& branch = analysis.layout.model->network.branches[index];
    if (analysis.layout.rows->weak_row(index) < 0) continue;
    factors.try_emplace(index, 1).first->second *=
        device == grid::Device::tap ? branch.tap / value : std::polar(1.0, branch.shift_rad - value);
  }
  inner_factors.assign(factors.begin(), factors.end());

  if (!grid::whole_of(model).network.equipment) return;
  for (const auto& load : grid::whole_of(model).network.equipment->loads) {
    if (arrangement->moved_nodes.empty() || grid::bus_of_node(model, *arrangement, load.node) >= 0) continue;
    if (const BusIndex bus = grid::bus_of_node(model, {}, load.node); bus >= 0) branches.shed.push_back(bus);
  }
  std::ranges::sort(branches.shed);
  yards = yards_of(analysis, arrangement->held_closed, false);
  signed_yards = yards_of(analysis.base(), arrangement->held_closed, true);
}

}  // namespace meridian::estimation
