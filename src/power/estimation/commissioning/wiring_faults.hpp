#pragma once

#include <string>
#include <vector>

#include "grid/model.hpp"

namespace meridian::estimation {

enum class WiringCause : std::uint8_t {
  reversed_polarity,
  wrong_ratio,
  rotated_phases,  // 120 degrees: the phases are in the right order, but each is labelled as the next.
  thirty_degrees,  // Or another multiple of 30: a delta connection, or a line-to-line quantity.
  other_error,     // Steady, but like none of the usual mistakes.
  exchanged,       // Two currents are each on the other's branch.
  wrong_branch,
  reads_nothing,  // Two phases swapped, which leaves no positive sequence, or a sensor not connected.
  undecided,      // Something is wrong here, but the readings can't tell what.
};

// Some channels of one station that don't fit the model, and what would make them fit.
struct WiringFault {
  WiringCause cause{};
  std::vector<grid::ChannelIndex> channels;
  // To multiply their readings by. Of an undecided current: -1 if it mirrors the case's, 0 if it is far from
  // it.
  Complex factor{1, 0};
  grid::BranchIndex branch = -1;  // For wrong_branch: the right one.

  [[nodiscard]] bool has_remedy() const { return cause < WiringCause::reads_nothing; }
};

// Names the usual mistake that a fitted factor is consistent with, and rounds the factor to it.
WiringFault classify_factor(std::vector<grid::ChannelIndex> channels, Complex factor, double sigma);

// Changes the channels' corrections or branches, if the fault has a remedy.
void apply_remedy(const WiringFault& fault, grid::Model& model);

// "station 12, I7_3: reversed polarity; multiply by 1 and turn by 180 degrees"
std::string describe(const WiringFault& fault, const grid::Model& model);

}  // namespace meridian::estimation
