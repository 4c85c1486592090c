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
  other_error,     // Like no usual mistake. A clock, the table or the model could give it too.
  exchanged,       // Two currents are each on the other's branch.
  wrong_branch,
  reads_nothing,     // Two phases swapped, which leaves no positive sequence, or a sensor not connected.
  phase_or_ratio,    // A third or two thirds, as from a phase that is reversed or not connected.
  branch_or_factor,  // It fits another branch, and a usual mistake fits too.
  bus_or_factor,     // A voltage that fits the bus at the far end of `branch`.
  undecided,         // Several causes fit, or it is the model that is wrong.
};

// Some channels that don't fit the model, and what would make them fit.
struct WiringFault {
  WiringCause cause{};
  std::vector<grid::ChannelIndex> channels;
  // To multiply their readings by. Of an undecided current: -1 if it mirrors the case's, 0 if it is far from
  // it.
  Complex factor{1, 0};
  grid::BranchIndex branch = -1;  // The other one that it fits.
  // For undecided: the parts of the model that could be wrong instead. These and `channels` ascend.
  std::vector<grid::BranchIndex> branches;
  std::vector<grid::BusIndex> buses;

  [[nodiscard]] bool has_remedy() const {
    return cause < WiringCause::reads_nothing && cause != WiringCause::other_error;
  }
  // By a multiple of 30 degrees, with no change of size.
  [[nodiscard]] bool is_plain_turn() const {
    return cause != WiringCause::other_error && std::abs(std::abs(factor) - 1) < 1e-9;
  }
  // A turn or a ratio, and not both.
  [[nodiscard]] bool is_one_mistake() const {
    return is_plain_turn() || cause == WiringCause::wrong_ratio || cause == WiringCause::phase_or_ratio;
  }
  // By 30 degrees and the root of 3.
  [[nodiscard]] bool is_of_a_delta() const {
    return cause == WiringCause::thirty_degrees &&
           std::abs(std::abs(std::log(std::norm(factor))) - std::log(3)) < 1e-9;
  }
  void add_suspects_of(const WiringFault& other);
  [[nodiscard]] bool shares_a_suspect_with(const WiringFault& other) const;
};

// Names the usual mistake that a fitted factor is consistent with, and rounds the factor to it.
WiringFault classify_factor(std::vector<grid::ChannelIndex> channels, Complex factor, double sigma);

// Changes the channels' corrections or branches, if the fault has a remedy.
void apply_remedy(const WiringFault& fault, grid::Model& model);

// "station 12, I7_3: reversed polarity; multiply by 1 and turn by 180 degrees"
std::string describe(const WiringFault& fault, const grid::Model& model);

}  // namespace meridian::estimation
