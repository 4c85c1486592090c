#include "estimation/switching/positions.hpp"

#include <map>

#include "estimation/analysis.hpp"
#include "grid/cell_model.hpp"

namespace meridian::estimation {

Positions::Positions(const Analysis& analysis, grid::ArrangementPtr arranged, const Positions* earlier)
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

  if (earlier != nullptr && earlier->arrangement->held_closed == arrangement->held_closed) {
    yards = earlier->yards;
    signed_yards = earlier->signed_yards;
  } else if (grid::whole_of(model).network.equipment) {
    yards = std::make_shared<Yards>(analysis.layout, model, structure, arrangement->held_closed, false);
    signed_yards = std::make_shared<Yards>(analysis.base().layout, model, grid::Structure{},
                                           arrangement->held_closed, true);
  }
}

}  // namespace meridian::estimation
