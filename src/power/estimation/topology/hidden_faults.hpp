#pragma once

#include "estimation/layout.hpp"

namespace meridian::estimation {

// One branch, or those in parallel whose currents are known only as a sum, as seen from one end.
using Way = std::span<const grid::BranchEnd>;

// What seems to enter a way.
struct Passage {
  Complex voltage_pu, current_pu;
  double current_error_pu = 0;
  double lowest_voltage_pu = 0;  // Wherever a short circuit could take from this current.
  bool is_read = false;          // At this very end, and not left over at a zero injection.
};

// The least size of the voltage along a line, from those at its ends.
inline double lowest_between(Complex one_pu, Complex other_pu) {
  const double lower_squared = std::min(std::norm(one_pu), std::norm(other_pu));
  return std::sqrt(std::max(0.0, lower_squared - std::norm(one_pu - other_pu) / 4));
}

// By branch end, as in Layout::end_models. A spur is a part of the grid that has no source and hangs on one
// pair of buses, with every branch closed. An end that leads into one has the number of branches between
// that pair, and any other has 0. No trip, closing or change of generation can make these wrong.
// A bus that switches can join to another may be fed that way.
std::vector<std::int32_t> spur_widths(const Layout& layout, solver::FlagsView joinable = {});

// What a short circuit on a way, or on the current's path to it, may be doing unseen.
enum class HiddenFault : std::uint8_t {
  ruled_out,
  fed_from_afar,  // The far voltage may be anything.
  takes_all       // Nor need any of the current arrive: breakers open one by one.
};

// `spurs` are spur_widths().
HiddenFault hidden_fault_on(const Layout& layout, std::span<const std::int32_t> spurs, Way way,
                            const Passage& passage);

}  // namespace meridian::estimation
