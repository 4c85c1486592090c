#pragma once

#include "estimation/switching/yards.hpp"

namespace meridian::estimation {

struct Analysis;

// An arrangement as the checks need it. Immutable.
struct Positions {
  // The arrangement has the analysis's structure.
  Positions(const Analysis& analysis, grid::ArrangementPtr arranged);

  // Readings show this voltage channel in its bus. Only signed ones have a say on a signed channel.
  [[nodiscard]] bool shows_joined(ChannelIndex voltage, const Selection& selection,
                                  std::span<const Complex> values_pu) const {
    const Yards& by = yards->layout().meters[voltage].is_signed ? *signed_yards : *yards;
    return by.joins(by.show(by.layout().meters[voltage].bus, selection, values_pu), voltage, values_pu);
  }

  grid::ArrangementPtr arrangement;
  BranchWords branches;
  // The arrangement's, and then one for each tie. Those are always left in doubt until the tests are done.
  std::vector<std::pair<BranchIndex, grid::Report>> reports;
  std::vector<std::pair<BranchIndex, Complex>> inner_factors;  // Where the operator's taps put U / V.
  // Null without equipment. The second is of Analysis::base(), and so owes nothing to SCADA.
  std::shared_ptr<const Yards> yards, signed_yards;
};

using PositionsPtr = std::shared_ptr<const Positions>;

}  // namespace meridian::estimation
